//! Checks that the hubs hold what they acknowledged.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use weir_format::{Lane, Record, parse_records};
use weir_lib::HubClient;
use weir_node::{ClientConfig, WireClient};
use weir_sync::Message;

use super::agent::AgentRecord;

/// P5's bound.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Waits until all hubs show the same manifests, at least `min_count` of them, and returns their number.
pub(super) fn wait_for_agreement(config: &ClientConfig, min_count: u64) -> Result<u64> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let get_summary = |name| {
            Ok(HubClient::connect(config, name, TIMEOUT)?
                .get_status()?
                .summary)
        };
        let summaries = config
            .hubs
            .iter()
            .map(|hub| get_summary(&hub.name))
            .collect::<Result<Vec<_>>>()?;
        if summaries.iter().all(|summary| *summary == summaries[0])
            && summaries[0].visible_count >= min_count
        {
            return Ok(summaries[0].visible_count);
        }
        ensure!(
            Instant::now() < deadline,
            "expected at least {min_count} manifests on every hub: {summaries:?}"
        );
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Fetches each agent's last push from every hub, and compares it with what was sent.
pub(super) async fn check_content(config: &ClientConfig, records: &[AgentRecord]) -> Result<()> {
    for hub in &config.hubs {
        let (mut client, _) = WireClient::connect(config, hub, "verifier", Lane::Small).await?;
        for expected in records
            .iter()
            .map(|record| &record.last_acknowledged)
            .filter(|records| !records.is_empty())
        {
            let actual =
                tokio::time::timeout(TIMEOUT, fetch_records(&mut client, expected)).await??;
            let decode_records = |records: &[Record]| {
                records
                    .iter()
                    .map(|record| record.decode(&[]))
                    .collect::<Result<Vec<_>, _>>()
            };
            ensure!(
                decode_records(&actual)? == decode_records(expected)?,
                "{} returned other artifacts than were pushed",
                hub.name
            );
        }
    }
    Ok(())
}

async fn fetch_records(client: &mut WireClient, expected: &[Record]) -> Result<Vec<Record>> {
    let references = expected.iter().map(Record::reference).collect();
    client
        .sender
        .send(&Message::Fetch {
            request_id: 1,
            references,
        })
        .await?;
    loop {
        if let Message::Artifacts { records, .. } = client.receiver.receive().await? {
            return Ok(parse_records(records)?);
        }
    }
}
