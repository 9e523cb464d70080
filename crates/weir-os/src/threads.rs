//! A parallel map on threads that end with the call. Each caller decides how many threads its input justifies.
//!
//! A shared pool would keep idle threads in every leaf, and would let one command wait behind another that is blocked
//! on back-pressure (journal/design/parallel-verification.md).

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

/// Returns the number of cores that this process could use at the first call. Reading it takes several system calls.
pub fn get_core_count() -> usize {
    static CORE_COUNT: LazyLock<usize> =
        LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
    *CORE_COUNT
}

/// The calling thread works alone for this long, to estimate the remaining work.
const SAMPLE_DURATION: Duration = Duration::from_micros(200);
/// A thread is started for each such amount of remaining work.
const WORK_PER_THREAD: Duration = Duration::from_millis(1);
/// A thread beyond the number of cores only fills the others' waits for a disk, so it needs this many times as much.
const EXTRA_THREAD_WORK_FACTOR: usize = 20;
const MAX_RUN_LENGTH: usize = 64;

/// How many threads a map uses, the calling one included.
#[derive(Clone, Copy, Debug)]
pub enum ThreadCount {
    /// This many, from the start. Each takes one item at a time.
    Fixed(usize),
    /// As many as the duration of the first items justifies. Each takes runs of adjacent items.
    ///
    /// A scoped thread costs 40 µs or more, and on a busy machine the caller waits until it has been scheduled
    /// (journal/design/diverging-agents.md).
    Measured {
        /// The upper limit.
        max_count: usize,
    },
}

impl ThreadCount {
    /// Returns the thread count and the run length for `remaining_count` items.
    fn choose(
        self,
        start_time: Instant,
        finished_count: usize,
        remaining_count: usize,
    ) -> (usize, usize) {
        let max_count = match self {
            Self::Fixed(count) => return (count.min(remaining_count), 1),
            Self::Measured { max_count } => max_count.min(remaining_count),
        };
        if max_count <= 1 || finished_count == 0 || start_time.elapsed() < SAMPLE_DURATION {
            return (1, 1);
        }
        let finished_work = start_time.elapsed().div_duration_f64(WORK_PER_THREAD);
        let remaining_work = finished_work * remaining_count as f64 / finished_count as f64;
        let work_count = remaining_work.ceil() as usize;
        let busy_count = get_core_count().max(2);
        let count = work_count
            .min(busy_count.max(work_count / EXTRA_THREAD_WORK_FACTOR))
            .min(max_count);
        (
            count,
            (remaining_count / (count * 16)).clamp(1, MAX_RUN_LENGTH),
        )
    }
}

/// As [`map_parallel`], on a fixed number of threads that need no state. A count of 0 or 1 starts none.
pub fn map_on_threads<'a, Item: Sync, Output: Send, Error: Send>(
    items: &'a [Item],
    thread_count: usize,
    process: impl Fn(&'a Item) -> Result<Output, Error> + Sync,
) -> Result<Vec<Output>, Error> {
    let thread_count = ThreadCount::Fixed(thread_count);
    map_parallel(items, thread_count, || (), |(), item| process(item))
}

/// Calls `process` on each of `items` with its thread's result of `make_state`, and returns the results in the order
/// of `items`. After an error, no further run of items is taken.
pub fn map_parallel<'a, Item: Sync, State, Output: Send, Error: Send>(
    items: &'a [Item],
    thread_count: ThreadCount,
    make_state: impl Fn() -> State + Sync,
    process: impl Fn(&mut State, &'a Item) -> Result<Output, Error> + Sync,
) -> Result<Vec<Output>, Error> {
    let mut outputs = Vec::with_capacity(items.len());
    let mut own_state = make_state();
    let start_time = Instant::now();
    let (thread_count, run_length) = loop {
        let Some(item) = items.get(outputs.len()) else {
            return Ok(outputs);
        };
        let (count, run_length) =
            thread_count.choose(start_time, outputs.len(), items.len() - outputs.len());
        if count > 1 {
            break (count, run_length);
        }
        outputs.push(process(&mut own_state, item)?);
    };

    let runs: Vec<&[Item]> = items[outputs.len()..].chunks(run_length).collect();
    let next_index = AtomicUsize::new(0);
    let run_worker = |mut state: State| {
        let mut run_outputs: Vec<(usize, Vec<Output>)> = Vec::new();
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            let Some(run) = runs.get(index) else {
                return Ok(run_outputs);
            };
            match run.iter().map(|item| process(&mut state, item)).collect() {
                Ok(outputs) => run_outputs.push((index, outputs)),
                Err(error) => {
                    next_index.store(runs.len(), Ordering::Relaxed);
                    return Err(error);
                }
            }
        }
    };
    let mut run_outputs = thread::scope(|scope| {
        // If the process may start no more threads, the running ones do the work.
        let start_worker = |_| {
            let builder = thread::Builder::new().name("weir-worker".into());
            builder
                .spawn_scoped(scope, || run_worker(make_state()))
                .ok()
        };
        let workers: Vec<_> = (1..thread_count).map_while(start_worker).collect();
        let mut run_outputs = run_worker(own_state)?;
        for worker in workers {
            run_outputs.extend(
                worker
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?,
            );
        }
        Ok(run_outputs)
    })?;
    run_outputs.sort_unstable_by_key(|&(index, _)| index);
    outputs.extend(run_outputs.into_iter().flat_map(|(_, outputs)| outputs));
    Ok(outputs)
}

/// Runs `foreground` on this thread while `background` runs on another, and returns the results of both.
/// If no thread can be started, `background` runs afterwards.
pub fn run_concurrently<Foreground, Background: Send>(
    foreground: impl FnOnce() -> Foreground,
    background: impl Fn() -> Background + Sync,
) -> (Foreground, Background) {
    thread::scope(|scope| {
        let thread = thread::Builder::new().spawn_scoped(scope, &background);
        let foreground_result = foreground();
        let background_result = match thread {
            Ok(thread) => thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            Err(_) => background(),
        };
        (foreground_result, background_result)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::convert::Infallible;
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn results_are_in_the_order_of_the_items_and_an_error_is_returned() {
        let items: Vec<u32> = (0..1000).collect();
        for thread_count in [0, 1, 2, 7] {
            assert_eq!(
                map_on_threads(&items, thread_count, |&item| Ok::<_, u32>(item)),
                Ok(items.clone())
            );
            let fail_one = |&item: &u32| if item == 500 { Err(item) } else { Ok(item) };
            assert_eq!(map_on_threads(&items, thread_count, fail_one), Err(500));
        }
    }

    #[test]
    fn one_thread_or_one_item_stays_on_the_calling_thread() {
        for (item_count, thread_count) in [(100, 0), (100, 1), (1, 8)] {
            let get_thread_id = |_: &()| Ok::<_, Infallible>(thread::current().id());
            let Ok(thread_ids) = map_on_threads(&vec![(); item_count], thread_count, get_thread_id);
            assert_eq!(thread_ids, vec![thread::current().id(); item_count]);
        }
    }

    #[test]
    fn measured_work_that_is_long_goes_to_further_threads_and_keeps_its_order() {
        let items: Vec<u32> = (0..3).collect();
        let barrier = Barrier::new(2);
        let process = |(): &mut (), &item: &u32| {
            if item == 0 {
                thread::sleep(2 * WORK_PER_THREAD);
            } else {
                barrier.wait();
            }
            Ok::<_, Infallible>(item)
        };
        let thread_count = ThreadCount::Measured { max_count: 2 };
        assert_eq!(
            map_parallel(&items, thread_count, || (), process),
            Ok(items.clone())
        );
    }

    #[test]
    fn each_thread_has_its_own_state() {
        let (barrier, state_count) = (Barrier::new(4), AtomicUsize::new(0));
        let make_state = || state_count.fetch_add(1, Ordering::Relaxed);
        let Ok(states) = map_parallel(&[(); 4], ThreadCount::Fixed(4), make_state, |state, ()| {
            barrier.wait();
            Ok::<_, Infallible>(*state)
        });
        assert_eq!(HashSet::from_iter(states), HashSet::from([0, 1, 2, 3]));
    }
}
