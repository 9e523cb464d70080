//! The command line of the history checker.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use weir_check::check::{Report, check_records};
use weir_check::damage::{Damage, damage_store};
use weir_check::disk::{record_disk, verify_disk};
use weir_check::local::{LocalOptions, UpgradeOptions, run_local, run_upgrade};
use weir_check::machine::{ApiOptions, LeafMachine, LeafOptions, Phase, Session, run_api_clients};
use weir_check::record::{Event, Fault, Recorder, read_records};

/// Records what weir's clients send and receive while nodes fail, and checks it against the promises.
#[derive(Parser)]
enum Command {
    /// Run hubs, leaves, load and faults on this machine, and check the history
    Local(LocalOptions),
    /// Upgrade hubs and leaves on this machine under load, check the history, and time handoffs and landings
    Upgrade(UpgradeOptions),
    /// Run this machine's leaves and agents; run it again after the machine fails
    Leaves {
        #[command(flatten)]
        session: SessionOptions,
        #[command(flatten)]
        leaves: LeafOptions,
    },
    /// Observe every hub and write through the HTTP API; run one, on the machine of the cluster's directory, which must not fail
    Api {
        #[command(flatten)]
        session: SessionOptions,
        #[command(flatten)]
        api: ApiOptions,
    },
    /// Record the manifests on a stopped hub's disk, before it restarts
    Disk(StoreOptions),
    /// Alter bytes of a stopped node's store, and record that
    Damage {
        #[command(flatten)]
        store: StoreOptions,
        kind: Damage,
    },
    /// Record the outcome of `weir verify` on a hub
    Verify {
        #[command(flatten)]
        hub: StoreOptions,
        /// The `weir` binary
        #[arg(long = "weir")]
        binary: PathBuf,
        /// The hub was damaged: repeat the command for as long as its scrub may take
        #[arg(long = "damaged")]
        is_damaged: bool,
    },
    /// Record a fault that is injected from outside
    Fault {
        /// The directory of the history
        #[arg(long)]
        records: PathBuf,
        kind: Fault,
        /// The hub or leaf; required for a saved, lost or full disk and for a removed hub
        #[arg(required_if_eq_any = [("kind", "empty-disk"), ("kind", "old-disk"), ("kind", "save-disk"), ("kind", "full-disk"), ("kind", "remove-hub")])]
        node: Option<String>,
    },
    /// Check the history below a directory; exit with status 1 on a violation
    Check {
        records: PathBuf,
        /// The largest difference between two machines' clocks when they began to record
        #[arg(long, default_value_t = 0)]
        clock_error_milliseconds: u64,
    },
}

#[derive(clap::Args)]
struct StoreOptions {
    /// The directory of the history
    #[arg(long)]
    records: PathBuf,
    /// The node's name
    node: String,
    data_directory: PathBuf,
}

#[derive(clap::Args)]
struct SessionOptions {
    /// The cluster's client.toml
    client_config: PathBuf,
    /// The directory of the history, on a disk that keeps unsynced writes
    #[arg(long)]
    records: PathBuf,
    /// Stop writing after this long, or at SIGTERM
    #[arg(long, default_value_t = 600)]
    load_seconds: u64,
    /// Then observe for this long
    #[arg(long, default_value_t = 60)]
    settle_seconds: u64,
}

impl SessionOptions {
    /// Runs `run_clients` while another thread advances the session's phase.
    fn run_session(&self, run_clients: impl FnOnce(&Session) -> Result<()>) -> Result<()> {
        // A restarted process must not repeat its commit messages, so the seed is random.
        let session = Arc::new(Session::new(
            Recorder::create(&self.records)?,
            rand::random(),
        ));
        let is_terminated = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(signal_hook::consts::SIGTERM, is_terminated.clone())?;
        let load_end = Instant::now() + Duration::from_secs(self.load_seconds);
        let (timer_session, settle_duration) =
            (session.clone(), Duration::from_secs(self.settle_seconds));
        thread::spawn(move || {
            while Instant::now() < load_end && !is_terminated.load(Ordering::Relaxed) {
                thread::sleep(Duration::from_millis(50));
            }
            timer_session.set_phase(Phase::Settling);
            thread::sleep(settle_duration);
            timer_session.set_phase(Phase::Finished);
        });
        run_clients(&session)
    }
}

fn print_report(report: &Report) -> Result<ExitCode> {
    println!("{}", serde_json::to_string_pretty(report)?);
    Ok(get_exit_code(report))
}

fn get_exit_code(report: &Report) -> ExitCode {
    if report.violations.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Local(options) => return print_report(&run_local(options)?),
        Command::Upgrade(options) => {
            let report = run_upgrade(options)?;
            println!("{}", serde_json::to_string_pretty(&report)?);
            return Ok(get_exit_code(&report.history));
        }
        Command::Check {
            records,
            clock_error_milliseconds,
        } => {
            return print_report(&check_records(
                read_records(&records)?,
                clock_error_milliseconds,
            ));
        }
        Command::Leaves {
            session: options,
            leaves,
        } => options.run_session(|session| {
            LeafMachine::open(session, &options.client_config, leaves, &options.records)?
                .run(session)
        })?,
        Command::Api {
            session: options,
            api,
        } => {
            options
                .run_session(|session| run_api_clients(session, &options.client_config, &api))?;
        }
        Command::Disk(hub) => record_disk(
            &Recorder::create(&hub.records)?,
            &hub.node,
            &hub.data_directory,
        )?,
        Command::Damage { store, kind } => {
            let recorder = Recorder::create(&store.records)?;
            damage_store(
                &recorder,
                &store.node,
                &store.data_directory,
                kind,
                &mut rand::rng(),
            )?;
        }
        Command::Verify {
            hub,
            binary,
            is_damaged,
        } => {
            verify_disk(
                &Recorder::create(&hub.records)?,
                &binary,
                &hub.node,
                &hub.data_directory,
                is_damaged,
            )?;
        }
        Command::Fault {
            records,
            kind,
            node,
        } => {
            Recorder::create(&records)?.record_event(Event::Fault { kind, node });
        }
    }
    Ok(ExitCode::SUCCESS)
}
