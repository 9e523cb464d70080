//! Bounds the jobs that a hub runs for its clients (journal/design/hub-admission.md).
//!
//! About as many are runnable as there are cores, so the state machine, the connections and the flushes keep their
//! share, and a lock that a job holds is soon released. A job that is blocked, as on the disk, does not count. While jobs
//! are queued, a monitor reads the state of each running job's thread to find those.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::Pid;
use weir_sync::JobClass;

/// How often the monitor looks for blocked jobs.
const MONITOR_INTERVAL: Duration = Duration::from_millis(2);
/// Optional queries are refused while a fetch or a query has been queued for this long.
const MAX_QUERY_DELAY: Duration = Duration::from_millis(250);
/// HTTP queries are refused while one of their class has been queued for this long.
const MAX_HTTP_DELAY: Duration = Duration::from_secs(2);

type Work = Box<dyn FnOnce() + Send>;

/// How many jobs of one class may run.
struct ClassLimits {
    /// This many may be runnable whatever the other classes do, so none starves.
    reserved_count: usize,
    /// More may be runnable while a core is free.
    max_runnable_count: usize,
    /// Includes the blocked ones, and so bounds the memory. The sum over all classes leaves most of the 512 threads of
    /// tokio's blocking pool to the hub's own jobs.
    max_running_count: usize,
}

impl ClassLimits {
    fn new(class: JobClass, core_count: usize) -> Self {
        let half_count = (core_count / 2).clamp(1, 8);
        let (reserved_count, max_runnable_count, max_running_count) = match class {
            JobClass::Fetch | JobClass::HttpRequest => (2, core_count, 64),
            JobClass::Query => (1, core_count, 32),
            JobClass::Transfer => (1, core_count, 32),
            // Each can take 200 MB.
            JobClass::HttpQuery => (2, half_count, 4),
            JobClass::LongQuery => (1, half_count, half_count),
        };
        Self {
            reserved_count,
            max_runnable_count,
            max_running_count,
        }
    }
}

struct RunningJob {
    number: u64,
    class: JobClass,
    /// `None` until its thread has started.
    thread_id: Option<Pid>,
    is_blocked: bool,
}

struct QueuedJob {
    queue_time: Instant,
    /// The client, if it is a transfer to one. It then waits during [`JobThreads::pause_transfers`].
    client_number: Option<u64>,
    /// A client has one transfer in each round, so that none times out behind all the requests of the others.
    round: u64,
    work: Work,
}

#[derive(Default)]
struct State {
    /// For each class, in order of round and then of age.
    queues: [VecDeque<QueuedJob>; JobClass::ALL.len()],
    /// For each class, the highest round of which a job has started.
    started_rounds: [u64; JobClass::ALL.len()],
    pause_end_time: Option<Instant>,
    /// The clients that may start one transfer during the pause.
    exempt_client_numbers: BTreeSet<u64>,
    running_jobs: Vec<RunningJob>,
    started_count: u64,
    has_monitor: bool,
}

impl State {
    fn may_start_job(&self, class: JobClass, core_count: usize) -> bool {
        let count_jobs = |predicate: &dyn Fn(&RunningJob) -> bool| {
            let jobs = self.running_jobs.iter();
            jobs.filter(|job| predicate(job)).count()
        };
        let limits = ClassLimits::new(class, core_count);
        let runnable_count = count_jobs(&|job| job.class == class && !job.is_blocked);
        count_jobs(&|job| job.class == class) < limits.max_running_count
            && (runnable_count < limits.reserved_count
                || (runnable_count < limits.max_runnable_count
                    && count_jobs(&|job| !job.is_blocked) < core_count))
    }

    fn insert_job(&mut self, class: JobClass, client_number: Option<u64>, work: Work) {
        let queue = &mut self.queues[class as usize];
        let previous_round = client_number
            .and_then(|_| queue.iter().rfind(|job| job.client_number == client_number))
            .map_or(0, |job| job.round);
        let round = previous_round.max(self.started_rounds[class as usize]) + 1;
        let job = QueuedJob {
            queue_time: Instant::now(),
            client_number,
            round,
            work,
        };
        queue.insert(queue.partition_point(|job| job.round <= round), job);
    }

    /// Takes the first job of the first class that may start one, and counts it as running on `thread_id`.
    fn take_job(&mut self, core_count: usize, thread_id: Option<Pid>) -> Option<(u64, Work)> {
        let is_paused = (self.pause_end_time).is_some_and(|time| Instant::now() < time);
        let (class, index) = JobClass::ALL.into_iter().find_map(|class| {
            let mut jobs = self.queues[class as usize].iter();
            let is_exempt = |number| self.exempt_client_numbers.contains(&number);
            let index =
                jobs.position(|job| !is_paused || job.client_number.is_none_or(is_exempt))?;
            self.may_start_job(class, core_count)
                .then_some((class, index))
        })?;
        let QueuedJob {
            client_number,
            round,
            work,
            ..
        } = self.queues[class as usize].remove(index)?;
        if let Some(number) = client_number {
            self.exempt_client_numbers.remove(&number);
        }
        let started_round = &mut self.started_rounds[class as usize];
        *started_round = round.max(*started_round);
        self.started_count += 1;
        self.running_jobs.push(RunningJob {
            number: self.started_count,
            class,
            thread_id,
            is_blocked: false,
        });
        Some((self.started_count, work))
    }

    fn find_job(&mut self, number: u64) -> Option<&mut RunningJob> {
        (self.running_jobs.iter_mut()).find(|job| job.number == number)
    }

    fn count_queued_jobs(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
    }

    fn get_delay(&self, class: JobClass) -> Duration {
        let oldest = self.queues[class as usize].front();
        oldest.map_or(Duration::ZERO, |job| job.queue_time.elapsed())
    }
}

/// Runs jobs on the blocking pool of the current runtime.
pub(crate) struct JobThreads {
    core_count: usize,
    state: Mutex<State>,
}

impl JobThreads {
    pub(super) fn new(core_count: usize) -> Arc<Self> {
        Arc::new(Self {
            core_count,
            state: Mutex::default(),
        })
    }

    /// Starts `job` once the limits of `class` allow it.
    pub(crate) fn spawn_job(
        self: &Arc<Self>,
        class: JobClass,
        job: impl FnOnce() + Send + 'static,
    ) {
        self.queue_job(class, None, Box::new(job));
    }

    /// As [`Self::spawn_job`], for a job whose output is sent to a client.
    pub(crate) fn spawn_reply_job(
        self: &Arc<Self>,
        class: JobClass,
        client_number: u64,
        job: impl FnOnce() + Send + 'static,
    ) {
        let client_number = (class == JobClass::Transfer).then_some(client_number);
        self.queue_job(class, client_number, Box::new(job));
    }

    fn queue_job(self: &Arc<Self>, class: JobClass, client_number: Option<u64>, work: Work) {
        self.state.lock().insert_job(class, client_number, work);
        self.start_due_jobs();
    }

    /// Starts no transfer to a client before `end_time`.
    pub(crate) fn pause_transfers(&self, end_time: Instant) {
        self.state.lock().pause_end_time = Some(end_time);
    }

    /// Lets each of `client_numbers`, and no other client, start one transfer during the pause.
    pub(crate) fn exempt_clients(self: &Arc<Self>, client_numbers: BTreeSet<u64>) {
        self.state.lock().exempt_client_numbers = client_numbers;
        self.start_due_jobs();
    }

    /// Whether a new job of `class` would wait so long that it should be refused, if its client can handle that.
    pub(crate) fn is_backlogged(&self, class: JobClass) -> bool {
        let state = self.state.lock();
        let are_fetches_late = || state.get_delay(JobClass::Fetch) >= MAX_QUERY_DELAY;
        match class {
            JobClass::Fetch | JobClass::Transfer => false,
            JobClass::Query => are_fetches_late() || state.get_delay(class) >= MAX_QUERY_DELAY,
            JobClass::LongQuery => {
                let limits = ClassLimits::new(class, self.core_count);
                are_fetches_late() || state.queues[class as usize].len() >= limits.max_running_count
            }
            JobClass::HttpRequest | JobClass::HttpQuery => state.get_delay(class) >= MAX_HTTP_DELAY,
        }
    }

    /// Returns for how long a fetch has been waiting for a core. If the disk has blocked all threads, none is.
    pub(crate) fn get_core_delay(&self) -> Duration {
        let state = self.state.lock();
        let mut jobs = state.running_jobs.iter();
        match jobs.any(|job| job.class == JobClass::Fetch && !job.is_blocked) {
            true => state.get_delay(JobClass::Fetch),
            false => Duration::ZERO,
        }
    }

    /// Returns the numbers of running and of queued jobs.
    pub(crate) fn count_jobs(&self) -> (usize, usize) {
        let state = self.state.lock();
        (state.running_jobs.len(), state.count_queued_jobs())
    }

    /// Starts a thread for each job that may start, and the monitor if any remains.
    fn start_due_jobs(self: &Arc<Self>) {
        let mut state = self.state.lock();
        let jobs = Vec::from_iter(std::iter::from_fn(|| state.take_job(self.core_count, None)));
        let needs_monitor = !state.has_monitor && state.count_queued_jobs() > 0;
        state.has_monitor |= needs_monitor;
        drop(state);
        for (number, work) in jobs {
            // A runtime that is shutting down drops the closure, which frees the slot for the next job to be dropped.
            let slot = Slot {
                threads: self.clone(),
                number,
            };
            tokio::task::spawn_blocking(move || slot.run_jobs(work));
        }
        if needs_monitor {
            let threads = self.clone();
            tokio::task::spawn_blocking(move || threads.run_monitor());
        }
    }

    /// Starts jobs in place of the blocked ones, until none is queued.
    fn run_monitor(self: Arc<Self>) {
        loop {
            std::thread::sleep(MONITOR_INTERVAL);
            let mut state = self.state.lock();
            if state.count_queued_jobs() == 0 {
                state.has_monitor = false;
                for job in &mut state.running_jobs {
                    job.is_blocked = false;
                }
                return;
            }
            let jobs = state.running_jobs.iter();
            let threads = Vec::from_iter(jobs.filter_map(|job| Some((job.number, job.thread_id?))));
            drop(state);
            for (number, thread_id) in threads {
                let is_blocked = !is_thread_runnable(thread_id);
                if let Some(job) = self.state.lock().find_job(number) {
                    job.is_blocked = is_blocked;
                }
            }
            self.start_due_jobs();
        }
    }
}

/// The entry of a job in [`State::running_jobs`]. Dropping it removes that, also after a panic.
struct Slot {
    threads: Arc<JobThreads>,
    number: u64,
}

impl Slot {
    /// Runs `work`, and then each queued job that may start in its place, which saves a thread switch.
    fn run_jobs(mut self, mut work: Work) {
        let thread_id = Some(rustix::thread::gettid());
        if let Some(job) = self.threads.state.lock().find_job(self.number) {
            job.thread_id = thread_id;
        }
        loop {
            work();
            let mut state = self.threads.state.lock();
            state.running_jobs.retain(|job| job.number != self.number);
            let Some(next_job) = state.take_job(self.threads.core_count, thread_id) else {
                return;
            };
            (self.number, work) = next_job;
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut state = self.threads.state.lock();
        state.running_jobs.retain(|job| job.number != self.number);
    }
}

/// Without `/proc` every thread counts as blocked, so only the limits on running jobs apply.
fn is_thread_runnable(thread_id: Pid) -> bool {
    let path = format!("/proc/self/task/{}/stat", thread_id.as_raw_nonzero());
    // The state follows the thread's name, which is in parentheses.
    std::fs::read_to_string(path).is_ok_and(|text| {
        text.rsplit_once(") ")
            .is_some_and(|(_, fields)| fields.starts_with('R'))
    })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::sync::{Barrier, mpsc};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    /// Queues `counts` jobs, and returns how many of each class start if none blocks or ends.
    fn count_started_jobs(core_count: usize, counts: &[(JobClass, usize)]) -> Vec<usize> {
        let mut state = State::default();
        for &(class, count) in counts {
            for _ in 0..count {
                state.insert_job(class, None, Box::new(|| ()));
            }
        }
        while state.take_job(core_count, None).is_some() {}
        let count_jobs =
            |class| (state.running_jobs.iter().filter(|job| job.class == class)).count();
        counts.iter().map(|&(class, _)| count_jobs(class)).collect()
    }

    #[test]
    fn free_cores_go_to_the_first_class_and_no_class_starves() {
        use JobClass::{Fetch, LongQuery, Query, Transfer};
        let floods = [Fetch, Query, Transfer, LongQuery].map(|class| (class, 100));
        assert_eq!(count_started_jobs(8, &floods), [8, 1, 1, 1]);
        assert_eq!(count_started_jobs(1, &floods), [2, 1, 1, 1]);
        assert_eq!(
            count_started_jobs(8, &[(Fetch, 3), (Transfer, 100)]),
            [3, 5]
        );
        assert_eq!(count_started_jobs(8, &[(LongQuery, 100)]), [4]);
    }

    #[tokio::test]
    async fn blocked_jobs_overlap() {
        let (threads, barrier) = (JobThreads::new(1), Arc::new(Barrier::new(20)));
        let (sender, receiver) = mpsc::channel();
        for _ in 0..20 {
            let (sender, barrier) = (sender.clone(), barrier.clone());
            threads.spawn_job(JobClass::Fetch, move || drop(sender.send(barrier.wait())));
        }
        for _ in 0..20 {
            receiver.recv_timeout(TIMEOUT).unwrap();
        }
    }

    #[tokio::test]
    async fn computing_jobs_queue_and_delay_no_other_class() {
        let (threads, is_finished) = (JobThreads::new(1), Arc::new(AtomicBool::new(false)));
        let (sender, receiver) = mpsc::channel();
        for index in 0..10 {
            let (sender, is_finished) = (sender.clone(), is_finished.clone());
            threads.spawn_job(JobClass::LongQuery, move || {
                while !is_finished.load(Ordering::Relaxed) {
                    std::thread::yield_now();
                }
                sender.send(index).unwrap();
            });
        }
        threads.spawn_job(JobClass::Fetch, move || sender.send(100).unwrap());
        assert_eq!(receiver.recv_timeout(TIMEOUT), Ok(100));
        assert_eq!(threads.count_jobs().1, 9);
        assert!(threads.is_backlogged(JobClass::LongQuery));
        assert!(!threads.is_backlogged(JobClass::Query));
        is_finished.store(true, Ordering::Relaxed);
        assert_eq!(Vec::from_iter(receiver), Vec::from_iter(0..10));
        assert!(!threads.is_backlogged(JobClass::LongQuery));
    }

    #[tokio::test]
    async fn a_pause_delays_only_transfers_to_clients() {
        let (threads, (sender, receiver)) = (JobThreads::new(1), mpsc::channel());
        threads.pause_transfers(Instant::now() + 10 * TIMEOUT);
        let create_job = |name: &'static str| {
            let sender = sender.clone();
            move || sender.send(name).unwrap()
        };
        threads.spawn_reply_job(JobClass::Transfer, 1, create_job("clone"));
        threads.spawn_job(JobClass::Transfer, create_job("peer"));
        assert_eq!(receiver.recv_timeout(TIMEOUT), Ok("peer"));
        threads.spawn_reply_job(JobClass::Fetch, 1, create_job("fetch"));
        assert_eq!(receiver.recv_timeout(TIMEOUT), Ok("fetch"));
        assert_eq!(threads.count_jobs().1, 1);
        threads.pause_transfers(Instant::now());
        assert_eq!(receiver.recv_timeout(TIMEOUT), Ok("clone"));
    }

    #[tokio::test]
    async fn an_exempt_client_starts_one_transfer_during_a_pause() {
        let (threads, (sender, receiver)) = (JobThreads::new(1), mpsc::channel());
        threads.pause_transfers(Instant::now() + 10 * TIMEOUT);
        for number in [1, 2, 2] {
            let sender = sender.clone();
            let job = move || sender.send(number).unwrap();
            threads.spawn_reply_job(JobClass::Transfer, number, job);
        }
        for expected_queued_count in [2, 1] {
            threads.exempt_clients([2].into());
            assert_eq!(receiver.recv_timeout(TIMEOUT), Ok(2));
            assert!(threads.state.lock().take_job(8, None).is_none());
            assert_eq!(threads.count_jobs().1, expected_queued_count);
        }
        threads.pause_transfers(Instant::now());
        assert_eq!(receiver.recv_timeout(TIMEOUT), Ok(1));
    }

    #[test]
    fn the_clients_of_transfers_take_turns() {
        let (mut state, (sender, receiver)) = (State::default(), mpsc::channel());
        for client_number in [1, 1, 1, 2, 2, 3] {
            let sender = sender.clone();
            let work = Box::new(move || sender.send(client_number).unwrap());
            state.insert_job(JobClass::Transfer, Some(client_number), work);
        }
        while let Some((_, work)) = state.take_job(8, None) {
            work();
        }
        assert_eq!(Vec::from_iter(receiver.try_iter()), [1, 2, 3, 1, 2, 1]);
    }

    #[test]
    fn the_calling_thread_is_runnable() {
        assert!(is_thread_runnable(rustix::thread::gettid()));
    }
}
