//! A parallel map on scoped threads.
//!
//! A shared pool would keep idle threads in every leaf, and would let one tree's command wait behind another's that
//! is blocked on back-pressure. A scoped thread costs 40 µs or more, and on a busy machine the caller waits until it
//! has been scheduled, so threads are started only for work that is measured to be long (journal/diverging-agents.md).

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_format::limits::MAX_WORKING_TREE_THREAD_COUNT;

use crate::Result;

/// The calling thread works alone for this long, to estimate the remaining work.
const SAMPLE_DURATION: Duration = Duration::from_micros(200);
/// A thread is started for each such amount of remaining work.
const WORK_PER_THREAD: Duration = Duration::from_millis(1);

static THREAD_COUNT: LazyLock<usize> = LazyLock::new(|| {
    thread::available_parallelism().map_or(1, usize::from).min(MAX_WORKING_TREE_THREAD_COUNT)
});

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
    let max_thread_count = (items.len() / items_per_thread).min(*THREAD_COUNT);
    #[cfg(test)]
    let max_thread_count = if crate::tests::faults::is_simulating() { 1 } else { max_thread_count };
    let (mut outputs, mut state) = (Vec::with_capacity(items.len()), make_state());
    let start_time = Instant::now();
    for (index, item) in items.iter().enumerate() {
        let thread_count = match max_thread_count > 1 {
            true => {
                estimate_thread_count(start_time.elapsed(), index, items.len() - index).min(max_thread_count)
            }
            false => 1,
        };
        if thread_count > 1 {
            outputs.extend(map_on_threads(&items[index..], thread_count, state, &make_state, &process)?);
            break;
        }
        outputs.push(process(&mut state, item)?);
    }
    Ok(outputs)
}

fn estimate_thread_count(elapsed: Duration, finished_count: usize, remaining_count: usize) -> usize {
    if elapsed < SAMPLE_DURATION || finished_count == 0 {
        return 1;
    }
    let remaining_work =
        elapsed.div_duration_f64(WORK_PER_THREAD) * remaining_count as f64 / finished_count as f64;
    (remaining_work.ceil() as usize).min(remaining_count)
}

/// The calling thread is one of `thread_count`, and goes on with `own_state`.
fn map_on_threads<'a, Item: Sync, State, Output: Send>(
    items: &'a [Item],
    thread_count: usize,
    own_state: State,
    make_state: &(impl Fn() -> State + Sync),
    process: &(impl Fn(&mut State, &'a Item) -> Result<Output> + Sync),
) -> Result<impl Iterator<Item = Output>> {
    let runs: Vec<&[Item]> = items.chunks((items.len() / (thread_count * 16)).clamp(1, 64)).collect();
    let next_run_index = AtomicUsize::new(0);
    let run_worker = |mut state: State| -> Result<Vec<(usize, Vec<Output>)>> {
        let mut finished_runs = Vec::new();
        loop {
            let run_index = next_run_index.fetch_add(1, Ordering::Relaxed);
            let Some(run) = runs.get(run_index) else { return Ok(finished_runs) };
            let outputs: Result<Vec<Output>> = run.iter().map(|item| process(&mut state, item)).collect();
            let outputs = outputs.inspect_err(|_| next_run_index.store(runs.len(), Ordering::Relaxed))?;
            finished_runs.push((run_index, outputs));
        }
    };
    let mut finished_runs = thread::scope(|scope| -> Result<_> {
        // If the process may start no more threads, the remaining ones do the work.
        let workers: Vec<_> = (1..thread_count)
            .map_while(|_| thread::Builder::new().spawn_scoped(scope, || run_worker(make_state())).ok())
            .collect();
        let mut finished_runs = run_worker(own_state)?;
        for worker in workers {
            finished_runs.extend(worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        Ok(finished_runs)
    })?;
    finished_runs.sort_unstable_by_key(|&(run_index, _)| run_index);
    Ok(finished_runs.into_iter().flat_map(|(_, run_outputs)| run_outputs))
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
    thread::scope(|scope| match thread::Builder::new().spawn_scoped(scope, run_background) {
        Ok(thread) => (foreground(), thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))),
        Err(_) => (foreground(), run_background()),
    })
}
