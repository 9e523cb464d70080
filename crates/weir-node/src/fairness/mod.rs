//! Shares a hub's time between its clients (journal/design/fairness.md).
//!
//! A client is a token and a name, with an [`Allowance`] for each lane. Within that, its work starts at once. More waits for the
//! [`SharedBudget`], which tokens get in turn, and the clients of one token in turn. So however much some clients ask
//! for, the threads, the disk and the landing queue stay nearly idle for the others. [`JobThreads`] bounds the
//! jobs of all clients together.

mod allowance;
mod job_threads;
mod shared_budget;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Notify;
use weir_format::Lane;
use weir_sync::{ErrorCode, JobClass, SyncError};

use self::allowance::Allowance;
pub(crate) use self::job_threads::JobThreads;
use self::shared_budget::SharedBudget;

/// What any request counts for, besides the CPU time of its jobs.
pub const REQUEST_COST: Duration = Duration::from_micros(50);
/// What a push counts for besides its bytes: its batch, its confirmation and its announcements.
pub const PUSH_COST: Duration = Duration::from_micros(400);
/// What a landing counts for. It also takes time on the leader, on every other hub and on every follower.
pub const LANDING_COST: Duration = Duration::from_millis(20);
/// What another entry of the tip log counts for, such as a check's result.
pub const ENTRY_COST: Duration = Duration::from_millis(2);
/// A request that has not been admitted after this long is refused.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);
/// How often unused clients are dropped.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);

/// A first-in, first-out queue: tokio's mutex is fair.
type Queue = tokio::sync::Mutex<()>;

/// The clients of one hub.
pub(crate) struct FairScheduler {
    clients: Mutex<Clients>,
    budget: Mutex<SharedBudget>,
    /// Has at most one request of each token.
    queue: Queue,
    job_ended: Notify,
    pub(crate) job_threads: Arc<JobThreads>,
    counters: Counters,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Counters {
    pub(crate) delayed_requests: Counter,
    pub(crate) refused_requests: Counter,
    pub(crate) shed_queries: Counter,
}

struct Clients {
    /// By token name, client name and lane.
    clients: HashMap<(String, String, Lane), Arc<Client>>,
    token_queues: HashMap<String, Arc<Queue>>,
    created_count: u64,
    cleanup_time: Instant,
}

impl FairScheduler {
    pub(crate) fn new(core_count: usize, counters: Counters) -> Arc<Self> {
        let now = Instant::now();
        Arc::new(Self {
            clients: Mutex::new(Clients {
                clients: HashMap::new(),
                token_queues: HashMap::new(),
                created_count: 0,
                cleanup_time: now,
            }),
            budget: Mutex::new(SharedBudget::new(now, core_count)),
            queue: Queue::default(),
            job_ended: Notify::new(),
            job_threads: JobThreads::new(core_count),
            counters,
        })
    }

    /// Whether to refuse a query of `class` that its client can do without, or can repeat. It counts the refusal.
    pub(crate) fn should_shed_query(&self, class: JobClass) -> bool {
        let is_backlogged = self.job_threads.is_backlogged(class);
        if is_backlogged {
            self.counters.shed_queries.inc();
        }
        is_backlogged
    }

    /// Returns the client that all of its connections in `lane` share. So its own transfers delay none of its small requests.
    pub(crate) fn get_client(
        self: &Arc<Self>,
        token_name: &str,
        name: &str,
        lane: Lane,
    ) -> Arc<Client> {
        let now = Instant::now();
        let Clients {
            clients,
            token_queues,
            created_count,
            cleanup_time,
        } = &mut *self.clients.lock();
        if now >= *cleanup_time {
            *cleanup_time = now + CLEANUP_INTERVAL;
            clients.retain(|_, client| {
                Arc::strong_count(client) > 1 || client.allowance.lock().was_used_recently(now)
            });
            token_queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        }
        let make_key = |lane| (token_name.to_owned(), name.to_owned(), lane);
        // With one number, a client's small requests do not make the shared budget apply to its transfers.
        let existing_number =
            (Lane::ALL.into_iter()).find_map(|lane| Some(clients.get(&make_key(lane))?.number));
        let create_client = || {
            *created_count += 1;
            Arc::new(Client {
                scheduler: Arc::downgrade(self),
                number: existing_number.unwrap_or(*created_count),
                description: format!("the client {name:?} of the token {token_name:?}"),
                allowance: Mutex::new(Allowance::new(now)),
                queue: Queue::default(),
                token_queue: token_queues
                    .entry(token_name.to_owned())
                    .or_default()
                    .clone(),
            })
        };
        clients
            .entry(make_key(lane))
            .or_insert_with(create_client)
            .clone()
    }
}

/// One client's share of a hub. Once the hub has stopped, nothing waits.
pub struct Client {
    scheduler: std::sync::Weak<FairScheduler>,
    number: u64,
    description: String,
    allowance: Mutex<Allowance>,
    queue: Queue,
    /// Has at most one request of each of the token's clients.
    token_queue: Arc<Queue>,
}

/// What a client is admitted for.
#[derive(Clone, Copy)]
enum Work {
    /// It has this estimated cost.
    Request(Duration),
    /// Its cost is measured.
    Job,
}

impl Client {
    /// Returns the number that its lanes share.
    pub(crate) fn get_number(&self) -> u64 {
        self.number
    }

    /// Waits until a request of the estimated `cost` may start. The error is retryable.
    pub async fn admit_request(&self, cost: Duration) -> Result<(), SyncError> {
        if tokio::time::timeout(ADMISSION_TIMEOUT, self.admit_work(Work::Request(cost)))
            .await
            .is_ok()
        {
            return Ok(());
        }
        if let Some(scheduler) = self.scheduler.upgrade() {
            scheduler.counters.refused_requests.inc();
        }
        let message = format!(
            "{} is over its share of the hub, and a request has waited for {} seconds: send fewer at a time",
            self.description,
            ADMISSION_TIMEOUT.as_secs()
        );
        Err(SyncError::new(ErrorCode::Overloaded, message))
    }

    /// Waits until a job of an admitted request may start.
    pub async fn admit_job(self: Arc<Self>) -> JobPermit {
        let slot = self.admit_work(Work::Job).await;
        JobPermit { client: self, slot }
    }

    /// Runs `job` on a blocking thread once it is admitted.
    pub(crate) fn spawn_job(self: Arc<Self>, class: JobClass, job: impl FnOnce() + Send + 'static) {
        let start = move |permit: JobPermit| {
            let scheduler = permit.client.scheduler.upgrade();
            let client_number = permit.client.number;
            let run = || permit.run_job(job);
            match scheduler {
                Some(scheduler) => scheduler
                    .job_threads
                    .spawn_reply_job(class, client_number, run),
                None => drop(tokio::task::spawn_blocking(run)),
            }
        };
        // A task would add a thread switch to every fetch.
        if let Some(scheduler) = self.scheduler.upgrade()
            && let Ok(slot) = self.try_admit_work(&scheduler, Work::Job, false)
        {
            return start(JobPermit { client: self, slot });
        }
        tokio::spawn(async move { start(self.admit_job().await) });
    }

    /// Counts work that has been done for an admitted request.
    pub fn charge_time(&self, cost: Duration) {
        let now = Instant::now();
        if !self.allowance.lock().charge_time(now, cost)
            && let Some(scheduler) = self.scheduler.upgrade()
        {
            scheduler.budget.lock().charge_time(now, self.number, cost);
        }
    }

    /// Returns the slot of the shared budget that a job has taken, if any.
    async fn admit_work(&self, work: Work) -> Option<u64> {
        let scheduler = self.scheduler.upgrade()?;
        if let Ok(slot) = self.try_admit_work(&scheduler, work, false) {
            return slot;
        }
        let _first_of_client = self.queue.lock().await;
        let _first_of_token = self.token_queue.lock().await;
        let _first = scheduler.queue.lock().await;
        scheduler.counters.delayed_requests.inc();
        loop {
            match self.try_admit_work(&scheduler, work, true) {
                Ok(slot) => return slot,
                Err(retry_time) => {
                    let _ =
                        tokio::time::timeout_at(retry_time.into(), scheduler.job_ended.notified())
                            .await;
                }
            }
        }
    }

    /// As [`Self::admit_work`], or returns when to try again. Only the first in the queue may use the shared budget.
    fn try_admit_work(
        &self,
        scheduler: &FairScheduler,
        work: Work,
        is_first: bool,
    ) -> Result<Option<u64>, Instant> {
        let now = Instant::now();
        let mut allowance = self.allowance.lock();
        let mut budget = scheduler.budget.lock();
        let mut slot = None;
        if allowance.is_mostly_unused(now) {
            budget.record_light_client(now, self.number);
        }
        if !allowance.is_available(now) && budget.is_enforced(now, self.number) {
            if !is_first {
                return Err(now);
            }
            budget.check_balance(now)?;
            if matches!(work, Work::Job) {
                slot = Some(budget.take_slot(now)?);
            }
        }
        match work {
            Work::Job => allowance.running_job_count += 1,
            Work::Request(cost) if allowance.charge_time(now, cost) => {}
            Work::Request(cost) => budget.charge_time(now, self.number, cost),
        }
        Ok(slot)
    }
}

/// The admission of one job.
pub struct JobPermit {
    client: Arc<Client>,
    slot: Option<u64>,
}

impl JobPermit {
    /// Runs `job` on this thread, and charges its CPU time to the client.
    pub fn run_job<T>(self, job: impl FnOnce() -> T) -> T {
        let start_time = clock_gettime(ClockId::ThreadCPUTime);
        let output = job();
        let cost = clock_gettime(ClockId::ThreadCPUTime) - start_time;
        self.client.charge_time(
            cost.try_into()
                .expect("a thread's CPU time does not decrease"),
        );
        output
    }
}

impl Drop for JobPermit {
    fn drop(&mut self) {
        let Some(scheduler) = self.client.scheduler.upgrade() else {
            return;
        };
        self.client.allowance.lock().running_job_count -= 1;
        if let Some(slot) = self.slot {
            scheduler.budget.lock().release_slot(slot);
            scheduler.job_ended.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn tokens_take_turns_and_then_their_clients_while_a_light_client_never_waits() {
        let scheduler = FairScheduler::new(4, Counters::default());
        let next_hour = Instant::now() + Duration::from_secs(3600);
        scheduler.budget.lock().record_light_client(next_hour, 0);
        let first_in_queue = scheduler.queue.lock().await;
        let admitted_names = Arc::new(Mutex::new(Vec::new()));
        let mut requests = tokio::task::JoinSet::new();
        for (token_name, name, request_count) in [("a", "a1", 4), ("a", "a2", 2), ("b", "b1", 1)] {
            let client = scheduler.get_client(token_name, name, Lane::Small);
            client
                .allowance
                .lock()
                .charge_time(next_hour, Duration::from_secs(1));
            for _ in 0..request_count {
                let (client, admitted_names) = (client.clone(), admitted_names.clone());
                requests.spawn(async move {
                    client
                        .admit_work(Work::Request(Duration::from_millis(10)))
                        .await;
                    admitted_names.lock().push(name);
                });
                tokio::task::yield_now().await;
            }
        }
        let light_client = scheduler.get_client("a", "light", Lane::Small);
        light_client.admit_request(PUSH_COST).await.unwrap();
        light_client.admit_job().await.run_job(|| ());
        assert!(admitted_names.lock().is_empty());

        let start_time = Instant::now();
        drop(first_in_queue);
        requests.join_all().await;
        assert_eq!(
            *admitted_names.lock(),
            ["a1", "b1", "a2", "a1", "a2", "a1", "a1"]
        );
        assert!(
            start_time.elapsed() >= Duration::from_millis(50),
            "four cores share the time of one"
        );
    }

    #[test]
    fn the_lanes_of_a_client_do_not_delay_each_other() {
        let scheduler = FairScheduler::new(4, Counters::default());
        let [small, bulk] = Lane::ALL.map(|lane| scheduler.get_client("token", "leaf", lane));
        let next_hour = Instant::now() + Duration::from_secs(3600);
        let is_admitted = |client: &Client| {
            (client.try_admit_work(&scheduler, Work::Request(REQUEST_COST), false)).is_ok()
        };
        let record_light_client =
            |number| (scheduler.budget.lock()).record_light_client(next_hour, number);
        (bulk.allowance.lock()).charge_time(next_hour, Duration::from_secs(1));

        record_light_client(small.number);
        assert!(is_admitted(&bulk));
        record_light_client(scheduler.get_client("token", "other", Lane::Small).number);
        assert!(!is_admitted(&bulk));
        assert!(is_admitted(&small));
    }
}
