//! The options that every command accepts.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;

/// Options that every command accepts, before or after its name.
#[derive(Clone, Debug, Default, Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// Run as if started in DIR
    #[arg(
        short = 'C',
        id = "working_directory",
        value_name = "DIR",
        global = true
    )]
    pub working_directory: Option<PathBuf>,
    /// Print one JSON document on stdout, for errors too
    #[arg(long, global = true)]
    pub json: bool,
    /// Wait at most this long for hubs, locks and manifests [default: 30]
    #[arg(long, value_name = "SECONDS", global = true, value_parser = parse_seconds)]
    pub timeout: Option<Duration>,
}

fn parse_seconds(text: &str) -> Result<Duration, String> {
    convert_seconds(text.parse().unwrap_or(f64::NAN))
}

/// Converts a timeout, which may be up to a year.
pub fn convert_seconds(seconds: f64) -> Result<Duration, String> {
    const MAX_TIMEOUT_SECONDS: f64 = 365.0 * 24.0 * 3600.0;
    if (0.0..=MAX_TIMEOUT_SECONDS).contains(&seconds) {
        Ok(Duration::from_secs_f64(seconds))
    } else {
        Err(format!(
            "expected a number of seconds from 0 to {MAX_TIMEOUT_SECONDS}"
        ))
    }
}
