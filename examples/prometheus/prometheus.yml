# Scrapes every hub. docs/reference/monitoring.md says how to create the two files that this names.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: weir
    scheme: https
    scrape_interval: 15s
    authorization:
      credentials_file: weir-token
    tls_config:
      ca_file: weir-ca.pem
    static_configs:
      - targets: ["hub-1.example.com:7400", "hub-2.example.com:7400", "hub-3.example.com:7400"]
