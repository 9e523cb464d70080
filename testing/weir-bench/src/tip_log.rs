//! The commit latency of the tip log alone: real threads and fsyncs, with channels for a network.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use serde_json::json;
use weir_consensus::{
    BranchChange, Consensus, FlushJob, FlushResult, Host, Membership, Options, Output, Tuning,
};
use weir_format::Id;
use weir_protocol::{BranchRecord, BranchState};
use weir_store::StoreError;
use weir_store::disk::FileDisk;

use crate::statistics::{summarize_samples, to_milliseconds};

/// The time for the group to form, and for the last proposals to commit.
const GRACE_PERIOD: Duration = Duration::from_secs(2);

/// The options of the benchmark.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Where to put the temporary directory; it must be on a real disk
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// The number of hubs, of which five at most vote
    #[arg(long = "hubs", default_value_t = 12)]
    hub_count: usize,
    /// Proposals a second
    #[arg(long, default_value_t = 2000)]
    rate: u32,
    /// How long to propose
    #[arg(long, default_value_t = 5)]
    seconds: u32,
}

enum Event {
    Message { from: String, payload: Bytes },
    Flushed(FlushResult),
}

/// A store in which every manifest is visible.
struct CompleteStore;

impl Host for CompleteStore {
    fn is_visible(&self, _manifest: Id) -> Result<bool, StoreError> {
        Ok(true)
    }

    fn list_stored_records(&self) -> Vec<BranchRecord> {
        Vec::new()
    }
}

#[derive(Default)]
struct HubResult {
    /// From the time at which each of the hub's own proposals was due, in milliseconds.
    latencies: Vec<f64>,
    flush_count: usize,
    records: Vec<BranchRecord>,
}

/// Proposes at a fixed rate, and fails unless every proposal commits, in order and in one term, on every hub.
pub(crate) fn run(arguments: &Arguments) -> Result<()> {
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let (senders, receivers): (Vec<_>, Vec<_>) =
        (0..arguments.hub_count).map(|_| channel()).unzip();
    let results = std::thread::scope(|scope| {
        let mut threads = Vec::new();
        for (index, events) in receivers.into_iter().enumerate() {
            let senders = &senders;
            let path = directory.path().join(index.to_string());
            let (flushes, jobs) = channel::<FlushJob>();
            scope.spawn(move || {
                jobs.iter()
                    .try_for_each(|job| senders[index].send(Event::Flushed(job.run())))
            });
            threads.push(scope.spawn(move || {
                let consensus = open_hub(index, senders.len(), &path)?;
                run_hub(arguments, index, consensus, &events, senders, &flushes)
            }));
        }
        let results = threads
            .into_iter()
            .map(|thread| thread.join().expect("no hub panics"));
        results.collect::<Result<Vec<_>>>()
    })?;
    let leader = &results[0];
    let expected_count = (arguments.rate * arguments.seconds) as usize;
    ensure!(
        leader.latencies.len() == expected_count,
        "{} of {expected_count} proposals committed",
        leader.latencies.len()
    );
    ensure!(
        results
            .iter()
            .all(|result| result.records == leader.records),
        "the hubs have different tips"
    );
    let report = json!({
        "commit_milliseconds": summarize_samples(leader.latencies.iter().copied()),
        "leader_flush_count": leader.flush_count,
    });
    println!("{report:#}");
    Ok(())
}

fn open_hub(index: usize, hub_count: usize, directory: &Path) -> Result<Consensus> {
    std::fs::create_dir(directory)?;
    let options = Options {
        name: index.to_string(),
        seed: rand::random(),
        tuning: Tuning::default(),
    };
    let mut consensus = Consensus::open(
        Duration::ZERO,
        options,
        Arc::new(FileDisk::open(directory)?),
    )?;
    consensus.set_serving(true);
    consensus.set_membership(Membership {
        members: (0..hub_count).map(|index| index.to_string()).collect(),
        min_epoch: 1,
        ..Membership::default()
    });
    Ok(consensus)
}

fn run_hub(
    arguments: &Arguments,
    index: usize,
    mut consensus: Consensus,
    events: &Receiver<Event>,
    senders: &[Sender<Event>],
    flushes: &Sender<FlushJob>,
) -> Result<HubResult> {
    let start = Instant::now();
    let end_time = 2 * GRACE_PERIOD + Duration::from_secs(arguments.seconds.into());
    let mut due_times = (0..arguments.rate * arguments.seconds)
        .map(|number| GRACE_PERIOD + Duration::from_secs(number.into()) / arguments.rate)
        .peekable();
    let mut proposals = VecDeque::new();
    let mut result = HubResult::default();
    let mut outputs = Vec::new();
    while start.elapsed() < end_time {
        let mut wake_time = consensus.get_next_timeout();
        if let (Some(_), Some(&due_time)) = (consensus.get_leadership(), due_times.peek()) {
            wake_time = wake_time.min(due_time);
        }
        let first_event = events.recv_timeout(wake_time.saturating_sub(start.elapsed()));
        let now = start.elapsed();
        for event in first_event.into_iter().chain(events.try_iter()) {
            match event {
                Event::Message { from, payload } => {
                    consensus.handle_message(now, &from, &payload)?
                }
                Event::Flushed(flush) => consensus.finish_flush(now, flush),
            }
        }
        while let Some(leadership) = consensus.get_leadership()
            && let Some(due_time) = due_times.next_if(|&due_time| due_time <= now)
        {
            let state = BranchState::Tip(Id(rand::random()));
            let change = BranchChange {
                branch: "main".to_owned(),
                state,
                policy: Default::default(),
                ends_adoption: false,
            };
            consensus.propose(leadership, vec![change])?;
            proposals.push_back((due_time, state));
        }
        consensus.poll(now, &CompleteStore, &mut outputs)?;
        for output in outputs.drain(..) {
            match output {
                Output::Send { to, payload, .. } => {
                    let from = index.to_string();
                    // The receiver may have finished.
                    let _ = senders[to.parse::<usize>()?].send(Event::Message { from, payload });
                }
                Output::Flush(job) => {
                    result.flush_count += 1;
                    flushes.send(job)?;
                }
                Output::Committed { records, .. } => {
                    for record in records {
                        if let Some((due_time, state)) = proposals.pop_front() {
                            ensure!(record.state == state, "{record:?} committed out of order");
                            result
                                .latencies
                                .push(to_milliseconds(start.elapsed() - due_time));
                        }
                    }
                }
                Output::LeadershipChanged(None) => bail!("hub {index} lost its leadership"),
                _ => {}
            }
        }
    }
    result.records = consensus.list_records();
    Ok(result)
}
