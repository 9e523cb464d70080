//! What issued tokens cost: signing one, a push with one, and a hub's memory and disk through many.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use weir_format::{Artifact, Entry, FileState, Kind, Lane, Manifest, ManifestHeader, Mode, Record};
use weir_node::{ClientConfig, WireClient, get_unix_time};
use weir_protocol::{Issuer, Limits};

use crate::process::{LocalCluster, Weir, read_output};
use crate::statistics::{summarize_samples, to_milliseconds};
use crate::usage::read_process_field;

const HUB_NAMES: [&str; 2] = ["hub-1", "hub-2"];
const ISSUE_COUNT: usize = 300;
const SAMPLE_COUNT: usize = 10;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Where to put the temporary cluster; it must be on a real disk
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// The timed pushes of each kind of token
    #[arg(long, default_value_t = 3000)]
    pushes: usize,
    /// The tokens that each connect to one hub, and have a push acknowledged
    #[arg(long, default_value_t = 1_000_000)]
    tokens: usize,
    /// How many of those are connected at once
    #[arg(long, default_value_t = 64)]
    concurrency: usize,
    /// Use one created token for all those connections, as the control
    #[arg(long)]
    single_token: bool,
}

/// The configuration of the issuer, which can sign.
struct Platform {
    config: ClientConfig,
    issuer: Issuer,
}

impl Platform {
    /// Returns the configuration of a new token for the branches `agents/NUMBER/*`.
    fn issue_config(&self, number: usize) -> Result<ClientConfig> {
        let mut token = self
            .issuer
            .build_token(&format!("sandbox-{number}"), get_unix_time() + 86_400);
        token.limits = Limits::new(
            vec![format!("agents/{number}/*")],
            vec!["docs/**".to_owned()],
        )?;
        Ok(ClientConfig {
            token: self.issuer.issue_token(&token)?,
            ..self.config.clone()
        })
    }
}

/// Returns a new blob of 1 KiB, and a commit of it on a branch of the token 0.
fn generate_commit() -> Result<[Record; 2]> {
    let blob = Record::from_content(
        Kind::Blob,
        Vec::from_iter(rand::random_iter::<u8>().take(1024)),
    )?;
    let header = ManifestHeader {
        branch: format!("agents/0/{}", rand::random::<u64>()),
        ..ManifestHeader::default()
    };
    let file = Some(FileState {
        mode: Mode::File,
        content: blob.reference(),
    });
    let manifest = Manifest::build(
        &header,
        [Entry {
            path: b"docs/file",
            file,
        }],
    )?;
    Ok([blob, Record::from_artifact(&Artifact::Manifest(manifest))])
}

async fn connect(config: &ClientConfig) -> Result<WireClient> {
    Ok(
        WireClient::connect(config, &config.hubs[0], "bench", Lane::Small)
            .await?
            .0,
    )
}

/// Times the whole command, beside the start of a process that does nothing.
fn time_issuing(weir: &Weir, issuer_path: &str, platform: &Platform) -> Result<Value> {
    let mut samples = [const { Vec::new() }; 3];
    for number in 0..ISSUE_COUNT {
        let branch = format!("--branch=agents/{number}/*");
        let commands = [
            &["token", "issue", issuer_path, "sandbox", &branch][..],
            &["--version"],
        ];
        for (arguments, samples) in commands.into_iter().zip(&mut samples) {
            let start_time = Instant::now();
            read_output(Command::new(&weir.0).args(arguments))?;
            samples.push(to_milliseconds(start_time.elapsed()));
        }
        let start_time = Instant::now();
        platform.issue_config(number)?;
        samples[2].push(to_milliseconds(start_time.elapsed()));
    }
    let [command, version, library] = samples.map(summarize_samples);
    Ok(json!({"command_ms": command, "version_command_ms": version, "library_ms": library}))
}

/// Alternates single pushes of an unlimited and an issued token, on an open connection and on a new one.
async fn time_pushes(
    unlimited: &ClientConfig,
    platform: &Platform,
    push_count: usize,
) -> Result<Value> {
    let mut clients = [
        connect(unlimited).await?,
        connect(&platform.issue_config(0)?).await?,
    ];
    let mut samples = [const { Vec::new() }; 4];
    for round in 0..push_count {
        for index in [round % 2, 1 - round % 2] {
            let records = generate_commit()?;
            let start_time = Instant::now();
            clients[index].push(&records, true).await?;
            samples[index].push(to_milliseconds(start_time.elapsed()));

            // A new name makes the hub verify a signature.
            let mut token = platform
                .issuer
                .build_token(&format!("new-{round}"), get_unix_time() + 600);
            token.limits.paths.push("docs/**".to_owned());
            let secret = [
                unlimited.token.clone(),
                platform.issuer.issue_token(&token)?,
            ][index]
                .clone();
            let (config, records) = (
                ClientConfig {
                    token: secret,
                    ..unlimited.clone()
                },
                generate_commit()?,
            );
            let start_time = Instant::now();
            connect(&config).await?.push(&records, true).await?;
            samples[2 + index].push(to_milliseconds(start_time.elapsed()));
        }
        // A hub limits a client that uses over 5% of a core.
        tokio::time::sleep(std::time::Duration::from_millis(4)).await;
    }
    let [unlimited, issued, first_unlimited, first_issued] = samples.map(summarize_samples);
    Ok(json!({
        "unlimited_ms": unlimited, "issued_ms": issued,
        "connect_and_unlimited_ms": first_unlimited, "connect_and_issued_ms": first_issued,
    }))
}

/// Returns the anonymous memory of the first hub, and the bytes of the cluster's files, with its logs.
fn measure_hub(directory: &Path) -> Result<[u64; 2]> {
    let pid = std::fs::read_to_string(directory.join(format!("{}.pid", HUB_NAMES[0])))?;
    let mut disk_bytes = 0;
    for entry in walkdir::WalkDir::new(directory) {
        disk_bytes += entry?.metadata().map_or(0, |metadata| metadata.len());
    }
    Ok([
        read_process_field(pid.trim(), "status", "RssAnon:")? * 1024,
        disk_bytes,
    ])
}

/// Each token pushes a commit that the hubs hold, so that only what they keep for a token can grow.
async fn use_tokens(arguments: &Arguments, platform: Platform, directory: &Path) -> Result<Value> {
    let (platform, records) = (std::sync::Arc::new(platform), generate_commit()?);
    connect(&platform.config)
        .await?
        .push(&records, true)
        .await?;
    let (page_size, mut samples) = (
        arguments.tokens / SAMPLE_COUNT,
        vec![measure_hub(directory)?],
    );
    let start_time = Instant::now();
    for page in 0..SAMPLE_COUNT {
        let mut tasks = tokio::task::JoinSet::new();
        for offset in 0..arguments.concurrency {
            let numbers =
                (page * page_size + offset..(page + 1) * page_size).step_by(arguments.concurrency);
            let (platform, records, is_control) =
                (platform.clone(), records.clone(), arguments.single_token);
            tasks.spawn(async move {
                for number in numbers {
                    let config = if is_control {
                        platform.config.clone()
                    } else {
                        platform.issue_config(number)?
                    };
                    let name = format!("host:sandbox-{number}");
                    let (mut client, _) =
                        WireClient::connect(&config, &config.hubs[0], &name, Lane::Small).await?;
                    let hubs = client.push(&records, true).await?;
                    ensure!(hubs[0] != hubs[1], "one hub has acknowledged a push");
                }
                Ok(())
            });
        }
        for result in tasks.join_all().await {
            result?;
        }
        samples.push(measure_hub(directory)?);
    }
    let list_megabytes = |index: usize| {
        Vec::from_iter(
            samples
                .iter()
                .map(|sample| (sample[index] / 10_000) as f64 / 100.0),
        )
    };
    Ok(json!({
        "token_count": page_size * SAMPLE_COUNT, "seconds": start_time.elapsed().as_secs(),
        "hub_memory_mb": list_megabytes(0), "cluster_disk_mb": list_megabytes(1),
    }))
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let weir = Weir::find()?;
    let directory = tempfile::Builder::new()
        .prefix("weir-bench-")
        .tempdir_in(&arguments.directory)?;
    let cluster = LocalCluster::start(&weir, directory.path(), HUB_NAMES.len())?;
    let client_path = cluster.get_client_config();
    let issuer_path = client_path.with_file_name("platform.toml");
    let issuer_text = &*issuer_path.to_string_lossy();
    cluster.run_admin_command(&[
        "token",
        "create",
        "platform",
        "--issuer",
        "--branch=agents/*",
        "--output",
        issuer_text,
    ])?;
    let config = ClientConfig::load(&issuer_path)?;
    let issuer = Issuer::from_secret(&config.token).context("the token is no issuer")?;
    let (platform, runtime) = (Platform { config, issuer }, tokio::runtime::Runtime::new()?);
    println!("{}", time_issuing(&weir, issuer_text, &platform)?);
    let unlimited = ClientConfig::load(&client_path)?;
    println!(
        "{}",
        runtime.block_on(time_pushes(&unlimited, &platform, arguments.pushes))?
    );
    if arguments.tokens > 0 {
        let cluster_directory = client_path.parent().expect("the file has a directory");
        println!(
            "{}",
            runtime.block_on(use_tokens(&arguments, platform, cluster_directory))?
        );
    }
    Ok(())
}
