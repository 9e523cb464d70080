//! `weir hub`: one hub in the foreground.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use weir_console::context::CommandContext;
use weir_lib::{ApiError, ApiResult};
use weir_node::{HubConfig, run_hub};

use super::process::lock_pid_file;

/// Threads for the connections. The state machine, the flush and large frames have others, so more than this only
/// add wake-ups (journal/design/small-push-throughput.md).
const MAX_WORKER_THREAD_COUNT: usize = 4;
/// How long a stop waits for background jobs. The store recovers from an exit at any point.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

// Selects a hub's configuration and data directory.
#[derive(Debug, Args)]
pub struct HubArguments {
    /// The hub's configuration, as `cluster init` wrote it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Use this data directory instead of the configured one
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
}

impl HubArguments {
    pub(super) fn get_config_path(&self, context: &CommandContext) -> PathBuf {
        context.resolve_path(&self.config)
    }

    pub(super) fn load_config(&self, context: &CommandContext) -> ApiResult<HubConfig> {
        let mut config = HubConfig::load(&self.get_config_path(context))?;
        if let Some(data_directory) = &self.data_directory {
            config.data_directory = context.resolve_path(data_directory);
        }
        Ok(config)
    }
}

pub(super) fn run_hub_command(arguments: HubArguments, context: &CommandContext) -> ApiResult<()> {
    let config = arguments.load_config(context)?;
    weir_console::memory::configure_hub_allocator();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(weir_os::threads::get_core_count().clamp(2, MAX_WORKER_THREAD_COUNT))
        .thread_name("weir-hub")
        .enable_all()
        .build()?;
    runtime.spawn(weir_console::memory::trim_hub_heap());
    let result = runtime.block_on(run_until_signal(&config, context.json));
    runtime.shutdown_background();
    result?;
    context.print_result(
        &json!({ "name": config.name, "state": "stopped" }),
        String::new,
    )
}

async fn run_until_signal(config: &HubConfig, json: bool) -> ApiResult<()> {
    let (mut terminate, mut interrupt) = (
        signal(SignalKind::terminate())?,
        signal(SignalKind::interrupt())?,
    );
    // With a handler, a write past `ulimit -f` fails like any other instead of ending the process.
    let _file_size_signal = signal(SignalKind::from_raw(libc::SIGXFSZ))?;
    lock_pid_file(config)?;
    weir_console::logging::initialize_logging(json)?;
    let (stop_sender, stop_receiver) = tokio::sync::oneshot::channel();
    let stop_on_signal = async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("stopping");
        let _ = stop_sender.send(());
        tokio::time::sleep(STOP_TIMEOUT).await;
        tracing::warn!("exiting before a background job has finished");
    };
    let result = tokio::select! {
        result = run_hub(config, weir_http::create_handler(), async { drop(stop_receiver.await) }) => {
            result.map_err(ApiError::from)
        }
        () = stop_on_signal => Ok(()),
    };
    weir_console::logging::flush_log();
    result
}
