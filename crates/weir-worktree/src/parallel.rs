//! A parallel map on scoped threads.
//!
//! A shared pool would keep idle threads in every leaf, and would let one tree's command wait behind another's that
//! is blocked on back-pressure. Scoped threads cost about 40 µs each, so small inputs run on the calling thread.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use parking_lot::Mutex;
use weir_format::limits::MAX_WORKING_TREE_THREAD_COUNT;

use crate::Result;

static THREAD_COUNT: LazyLock<usize> = LazyLock::new(|| {
    thread::available_parallelism().map_or(1, usize::from).min(MAX_WORKING_TREE_THREAD_COUNT)
});

/// Calls `process` on each item with a per-thread state, and returns the results in the order of `items`.
///
/// A thread is started for every `items_per_thread` items, up to the core count. Threads take runs of adjacent
/// items, which usually share a directory. The first error stops all of them.
pub fn map_parallel<'a, Item: Sync, State, Output: Send>(
    items: &'a [Item],
    items_per_thread: usize,
    make_state: impl Fn() -> State + Sync,
    process: impl Fn(&mut State, &'a Item) -> Result<Output> + Sync,
) -> Result<Vec<Output>> {
    let thread_count = (items.len() / items_per_thread).min(*THREAD_COUNT);
    #[cfg(test)]
    let thread_count = if crate::tests::faults::is_simulating() { 1 } else { thread_count };
    if thread_count <= 1 {
        let mut state = make_state();
        return items.iter().map(|item| process(&mut state, item)).collect();
    }
    let runs: Vec<&[Item]> = items.chunks((items.len() / (thread_count * 16)).clamp(1, 64)).collect();
    let next_run_index = AtomicUsize::new(0);
    let run_worker = || -> Result<Vec<(usize, Vec<Output>)>> {
        let mut state = make_state();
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
            .map_while(|_| thread::Builder::new().spawn_scoped(scope, run_worker).ok())
            .collect();
        let mut finished_runs = run_worker()?;
        for worker in workers {
            finished_runs.extend(worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        Ok(finished_runs)
    })?;
    finished_runs.sort_unstable_by_key(|&(run_index, _)| run_index);
    let mut outputs = Vec::with_capacity(items.len());
    outputs.extend(finished_runs.into_iter().flat_map(|(_, run_outputs)| run_outputs));
    Ok(outputs)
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
