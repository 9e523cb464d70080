//! A parallel map on threads that end with the call. Each caller decides how many threads its input justifies.
//!
//! A shared pool would keep idle threads in every leaf, and would let one command wait behind another that is blocked
//! on back-pressure (journal/parallel-verification.md).

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

/// Returns the number of cores that this process could use at the first call. Reading it takes several system calls.
pub fn get_core_count() -> usize {
    static CORE_COUNT: LazyLock<usize> =
        LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
    *CORE_COUNT
}

/// Calls `process` on each of `items`, and returns the results in the order of `items`.
///
/// The calling thread is one of at most `thread_count`, so a count of 0 or 1 starts none. A thread that is free takes
/// the next item. After an error, no further item is taken.
pub fn map_on_threads<'a, Item: Sync, Output: Send, Error: Send>(
    items: &'a [Item],
    thread_count: usize,
    process: impl Fn(&'a Item) -> Result<Output, Error> + Sync,
) -> Result<Vec<Output>, Error> {
    map_on_threads_with_state(items, thread_count, (), || (), |(), item| process(item))
}

/// As [`map_on_threads`], with a state for each thread: `own_state` for the calling one, and a result of `make_state`
/// for each other.
pub fn map_on_threads_with_state<'a, Item: Sync, State, Output: Send, Error: Send>(
    items: &'a [Item],
    thread_count: usize,
    mut own_state: State,
    make_state: impl Fn() -> State + Sync,
    process: impl Fn(&mut State, &'a Item) -> Result<Output, Error> + Sync,
) -> Result<Vec<Output>, Error> {
    let thread_count = thread_count.min(items.len());
    if thread_count <= 1 {
        return items
            .iter()
            .map(|item| process(&mut own_state, item))
            .collect();
    }
    let next_index = AtomicUsize::new(0);
    let run_worker = |mut state: State| {
        let mut outputs = Vec::new();
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            let Some(item) = items.get(index) else {
                return Ok(outputs);
            };
            let result = process(&mut state, item);
            outputs.push((
                index,
                result.inspect_err(|_| next_index.store(items.len(), Ordering::Relaxed))?,
            ));
        }
    };
    let mut outputs = thread::scope(|scope| {
        // If the process may start no more threads, the running ones do the work.
        let start_worker = |_| {
            let builder = thread::Builder::new().name("weir-worker".into());
            builder
                .spawn_scoped(scope, || run_worker(make_state()))
                .ok()
        };
        let workers: Vec<_> = (1..thread_count).map_while(start_worker).collect();
        let mut outputs = run_worker(own_state)?;
        for worker in workers {
            outputs.extend(
                worker
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?,
            );
        }
        Ok(outputs)
    })?;
    outputs.sort_unstable_by_key(|&(index, _)| index);
    Ok(outputs.into_iter().map(|(_, output)| output).collect())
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
    fn each_thread_has_its_own_state() {
        let (barrier, state_count) = (Barrier::new(4), AtomicUsize::new(1));
        let make_state = || state_count.fetch_add(1, Ordering::Relaxed);
        let Ok(states) = map_on_threads_with_state(&[(); 4], 4, 0, make_state, |state, ()| {
            barrier.wait();
            Ok::<_, Infallible>(*state)
        });
        assert_eq!(HashSet::from_iter(states), HashSet::from([0, 1, 2, 3]));
    }
}
