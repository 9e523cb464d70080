//! The command line of the model checks.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;

/// Checks the models of protected branches. In traces, nodes count from 0 and `voters` is a bit mask.
#[derive(Parser)]
struct Arguments {
    /// Prefixes of check names, such as quick, full, random, availability or quick/mutant/no-nonce.
    #[arg(required = true)]
    prefixes: Vec<String>,
    /// The number of search threads.
    #[arg(long, default_value = "6")]
    threads: NonZeroUsize,
    /// The seconds after which an exhaustive search stops, and reports how many states it has reached.
    #[arg(long)]
    timeout: Option<u64>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let timeout = arguments.timeout.map(Duration::from_secs);
    let summary = weir_model::run_checks(&arguments.prefixes, arguments.threads.get(), timeout);
    if summary.check_count == 0 {
        eprintln!(
            "no check's name starts with any of {:?}",
            arguments.prefixes
        );
        return ExitCode::from(2);
    }
    println!(
        "{} checks, unexpected outcomes: {:?}",
        summary.check_count, summary.unexpected_names
    );
    ExitCode::from(u8::from(!summary.unexpected_names.is_empty()))
}
