//! The TLS versions, ALPN names and certificate names that HTTPS clients see.

use std::process::{Command, Output};

use weir_node::AdminConfig;
use weir_node::provision::generate_hub_config;

use crate::support::{Cluster, CommandExt, build_command};

/// Requests `path` from the first hub, whose certificate must have the name `host`.
pub fn run_curl(cluster: &Cluster, host: &str, path: &str, options: &[&str]) -> Output {
    let config = cluster.load_client_config();
    let ca_path = cluster.get_root().join("ca.pem");
    std::fs::write(&ca_path, &config.ca_certificate).unwrap();
    Command::new("curl")
        .args([
            "--fail",
            "--silent",
            "--show-error",
            "--noproxy",
            "*",
            "--cacert",
        ])
        .arg(ca_path)
        .args([
            "--connect-to",
            &format!("::{}", config.hubs[0].address),
            "--oauth2-bearer",
            &config.token,
        ])
        .args(options)
        .arg(format!("https://{host}{path}"))
        .output()
        .unwrap()
}

#[test]
#[ignore = "needs curl"]
fn external_tools_need_tls_1_3_and_a_name_in_the_certificate() {
    let cluster = Cluster::start(2);
    cluster.stop();
    let mut admin = AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    admin.certificate_names = vec!["gateway.test".to_owned()];
    generate_hub_config(&admin, "hub-1")
        .unwrap()
        .save(&cluster.get_hub_config("hub-1"))
        .unwrap();
    cluster.restart();
    let (handshake_failure, verification_failure) = (35, 60);
    for (host, options, expected_status) in [
        ("127.0.0.1", &[][..], 0),
        ("localhost", &[], 0),
        ("gateway.test", &[], 0),
        ("other.test", &[], verification_failure),
        ("127.0.0.1", &["--http1.0"], 0),
        ("127.0.0.1", &["--tls-max", "1.2"], handshake_failure),
    ] {
        let output = run_curl(&cluster, host, "/healthz", options);
        assert_eq!(
            output.status.code(),
            Some(expected_status),
            "{host} {options:?}: {output:?}"
        );
    }
}

#[test]
fn cluster_init_keeps_certificate_names_and_refuses_the_identity_of_a_hub() {
    let directory = tempfile::tempdir().unwrap();
    let run_init = |name| {
        build_command([
            "--json",
            "cluster",
            "init",
            "--hub",
            "a=a.test:1",
            "b=b.test:1",
            "--certificate-name",
            name,
            "--directory",
        ])
        .arg(directory.path())
        .run()
    };
    run_init("b.hub.weir.internal").expect_error(2, "usage");
    run_init("gateway.test").expect_json();
    let admin = AdminConfig::load(&directory.path().join("admin.toml")).unwrap();
    assert_eq!(admin.certificate_names, ["gateway.test"]);
    assert_eq!(
        generate_hub_config(&admin, "a").unwrap().listen.to_string(),
        "[::]:1"
    );
}
