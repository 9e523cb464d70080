//! Decides when the work of a command goes to further threads.
//!
//! A scoped thread costs 40 µs or more, and on a busy machine the caller waits until it has been scheduled, so threads
//! are started only for work that is measured to be long (journal/diverging-agents.md).

use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_format::limits::MAX_WORKING_TREE_THREAD_COUNT;
use weir_os::threads::{get_core_count, map_on_threads_with_state};

use crate::Result;

/// The calling thread works alone for this long, to estimate the remaining work.
const SAMPLE_DURATION: Duration = Duration::from_micros(200);
/// A thread is started for each such amount of remaining work.
const WORK_PER_THREAD: Duration = Duration::from_millis(1);

/// Calls `process` on each item with a per-thread state, and returns the results in the order of `items`.
///
/// At most one thread runs for every `items_per_thread` items, up to the core count. Threads take runs of adjacent
/// items, which usually share a directory. The first error stops all of them.
pub fn map_parallel<'a, Item: Sync, State, Output: Send>(
    items: &'a [Item],
    items_per_thread: usize,
    make_state: impl Fn() -> State + Sync,
    process: impl Fn(&mut State, &'a Item) -> Result<Output> + Sync,
) -> Result<Vec<Output>> {
    let max_thread_count = (items.len() / items_per_thread)
        .min(MAX_WORKING_TREE_THREAD_COUNT)
        .min(get_core_count());
    #[cfg(test)]
    let max_thread_count = if crate::tests::faults::is_simulating() {
        1
    } else {
        max_thread_count
    };
    let (mut outputs, mut state) = (Vec::with_capacity(items.len()), make_state());
    let start_time = Instant::now();
    for (index, item) in items.iter().enumerate() {
        let thread_count = match max_thread_count > 1 {
            true => estimate_thread_count(start_time.elapsed(), index, items.len() - index)
                .min(max_thread_count),
            false => 1,
        };
        if thread_count > 1 {
            let run_length = ((items.len() - index) / (thread_count * 16)).clamp(1, 64);
            let runs: Vec<&[Item]> = items[index..].chunks(run_length).collect();
            let process_run = |state: &mut State, run: &&'a [Item]| -> Result<Vec<Output>> {
                run.iter().map(|item| process(state, item)).collect()
            };
            let run_outputs =
                map_on_threads_with_state(&runs, thread_count, state, make_state, process_run)?;
            outputs.extend(run_outputs.into_iter().flatten());
            break;
        }
        outputs.push(process(&mut state, item)?);
    }
    Ok(outputs)
}

fn estimate_thread_count(
    elapsed: Duration,
    finished_count: usize,
    remaining_count: usize,
) -> usize {
    if elapsed < SAMPLE_DURATION || finished_count == 0 {
        return 1;
    }
    let remaining_work =
        elapsed.div_duration_f64(WORK_PER_THREAD) * remaining_count as f64 / finished_count as f64;
    (remaining_work.ceil() as usize).min(remaining_count)
}

/// Runs `foreground` on this thread while `background` runs on another, and returns the results of both.
pub fn run_concurrently<Foreground, Background: Send>(
    foreground: impl FnOnce() -> Foreground,
    background: impl FnOnce() -> Background + Send,
) -> (Foreground, Background) {
    #[cfg(test)]
    if crate::tests::faults::is_simulating() {
        return (foreground(), background());
    }
    let background = Mutex::new(Some(background));
    let run_background = || background.lock().take().expect("it runs once")();
    thread::scope(
        |scope| match thread::Builder::new().spawn_scoped(scope, run_background) {
            Ok(thread) => (
                foreground(),
                thread
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            ),
            Err(_) => (foreground(), run_background()),
        },
    )
}
