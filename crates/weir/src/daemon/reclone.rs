//! Replaces the store under running commands (journal/design/reclone.md).

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLockWriteGuard;
use weir_lib::operations::reclone::{RecloneCause, RecloneResult, StagedStore, StoreGrowth};
use weir_lib::{ApiError, ApiResult, Context, EXCHANGE_NOTICE_PERIOD, ErrorCode, Leaf};

use super::handler::{RequestHandler, catch_open_error};

/// How long the first attempts of `reclone_after` hold back new commands, to wait for the running ones and then the hub.
const FIRST_PAUSE_LIMIT: Duration = Duration::from_millis(50);
/// After this many attempts the limit doubles, so that a leaf that is never idle, or far from its hub, is bounded too.
const ATTEMPTS_PER_PAUSE_LIMIT: u32 = 16;
const MAX_PAUSE_LIMIT: Duration = Duration::from_millis(1600);
/// How long `weir reclone` holds back new commands, at least and at most.
const COMMAND_PAUSE_LIMITS: (Duration, Duration) =
    (Duration::from_secs(1), Duration::from_secs(10));
/// How long `reclone_after` waits, without a pause, for the commands that have outlasted an attempt.
const OLD_COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// Between attempts, commands run for this many times the pause.
const RUN_TO_PAUSE_RATIO: u32 = 8;
/// The first and the longest delay after a failure.
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(600));

/// When `reclone_after` next replaces the current store.
#[derive(Default)]
pub(crate) struct RecloneSchedule {
    /// It is loaded at the first check.
    growth: Option<Option<StoreGrowth>>,
    is_running: bool,
    /// Whether a running command has made the last attempt fail, and the server has yet to abort the stalled ones.
    pub(super) is_blocked: bool,
    /// Whether the last pause has ended with a command still running. A timeout of the hub does not set it.
    has_outlasting_command: bool,
    /// The time of the last failure, and the delay after it.
    backoff: Option<(Instant, Duration)>,
}

impl RecloneSchedule {
    /// Has the server abort the stalled commands, if a command is why the reclone has failed.
    fn record_failure(&mut self) {
        self.is_blocked = std::mem::take(&mut self.has_outlasting_command);
    }
}

type LeafGuard<'a> = RwLockWriteGuard<'a, ApiResult<Leaf>>;

/// Fails if the leaf has been closed, since another handler may have opened it again.
fn require_open_leaf(leaf: &ApiResult<Leaf>) -> ApiResult<&Leaf> {
    let leaf = leaf.as_ref().map_err(Clone::clone)?;
    match leaf.node.get_stop_reason() {
        Some(_) => Err(
            ApiError::new(ErrorCode::Unavailable, "the leaf has been closed")
                .with_hint("run the command again"),
        ),
        None => Ok(leaf),
    }
}

impl RequestHandler {
    /// Starts a thread that replaces the store, if `reclone_after` is due.
    pub(super) fn start_due_reclone(self: &Arc<Self>, leaf: &Leaf) {
        // The download of a clone is no growth.
        if leaf.node.store().get_visible_count() == 0 {
            return;
        }
        let mut schedule = self.reclone_schedule.lock();
        let growth = schedule
            .growth
            .get_or_insert_with(|| StoreGrowth::load(leaf));
        if growth
            .as_ref()
            .is_some_and(|growth| growth.is_exceeded(leaf))
            && !schedule.is_running
            && (schedule.backoff).is_none_or(|(time, delay)| time.elapsed() >= delay)
        {
            let handler = self.clone();
            let builder = std::thread::Builder::new().name("reclone".into());
            schedule.is_running = builder.spawn(move || handler.run_due_reclone()).is_ok();
        }
    }

    fn run_due_reclone(&self) {
        let context = self.daemon_context.restart(None);
        let download = |leaf| StagedStore::download(leaf, RecloneCause::Growth, &context);
        let staged = require_open_leaf(&self.leaf.read()).and_then(download);
        let result =
            staged.and_then(|staged| self.replace_store(staged, RecloneCause::Growth, &context));
        let mut schedule = self.reclone_schedule.lock();
        schedule.is_running = false;
        if let Err(error) = result {
            schedule.record_failure();
            tracing::warn!(%error, "cannot replace the store, which has exceeded reclone_after");
            let delay = schedule
                .backoff
                .map_or(RETRY_DELAYS.0, |(_, delay)| delay * 2);
            schedule.backoff = Some((Instant::now(), delay.min(RETRY_DELAYS.1)));
        }
    }

    /// Makes `staged` the leaf's store. The calling thread may hold no lock on the leaf.
    pub(super) fn replace_store(
        &self,
        mut staged: StagedStore,
        cause: RecloneCause,
        context: &Context,
    ) -> ApiResult<RecloneResult> {
        let (mut pause_limit, mut attempt_count) = (FIRST_PAUSE_LIMIT, 0);
        let (mut leaf, pause_start_time) = loop {
            attempt_count += 1;
            if cause != RecloneCause::Growth {
                let timeout = context
                    .get_timeout()
                    .clamp(COMMAND_PAUSE_LIMITS.0, COMMAND_PAUSE_LIMITS.1);
                let result =
                    self.pause_commands(&mut staged, timeout, context, |_| context.clone());
                break result.inspect_err(|_| self.reclone_schedule.lock().record_failure())?;
            }
            let old_commands = std::mem::take(&mut *self.command_generation.lock());
            let limit_context = |timeout| context.restart(Some(timeout));
            match self.pause_commands(&mut staged, pause_limit, context, limit_context) {
                Err(error) if error.code == ErrorCode::Timeout && pause_limit < MAX_PAUSE_LIMIT => {
                    tracing::info!(%error, ?pause_limit, "the store is not replaced yet");
                    // A client can keep its command running, and must not cause longer or more pauses with that.
                    let deadline = Instant::now() + OLD_COMMAND_TIMEOUT;
                    loop {
                        std::thread::sleep(pause_limit * RUN_TO_PAUSE_RATIO);
                        if Arc::strong_count(&old_commands) == 1 {
                            break;
                        } else if Instant::now() >= deadline {
                            return Err(error);
                        }
                    }
                    if attempt_count % ATTEMPTS_PER_PAUSE_LIMIT == 0 {
                        pause_limit *= 2;
                    }
                }
                result => break result?,
            }
        };
        let exchange_start_time = Instant::now();
        let old_leaf = require_open_leaf(&leaf)?;
        let mut retired = None;
        let install = || retired = Some(staged.install(old_leaf));
        let new_leaf = catch_open_error(|| {
            old_leaf.reopen_after(install, &self.ownership.lock, &self.daemon_context)
        });
        let old_leaf = std::mem::replace(&mut *leaf, new_leaf);
        *self.base_cache_sizer.lock() = Default::default();
        self.reclone_schedule.lock().growth = leaf.as_ref().ok().map(StoreGrowth::load);
        drop(leaf);
        let (pause, exchange) = (pause_start_time.elapsed(), exchange_start_time.elapsed());
        drop(old_leaf);
        let panic_error = || ApiError::new(ErrorCode::Internal, "replacing the store panicked");
        let result = retired.ok_or_else(panic_error)??.delete()?;
        self.reclone_schedule.lock().backoff = None;
        let RecloneResult {
            freed_bytes,
            store_bytes,
            ..
        } = result;
        tracing::info!(
            freed_bytes,
            store_bytes,
            attempt_count,
            ?pause,
            ?exchange,
            "replaced the store"
        );
        Ok(result)
    }

    /// Holds back new commands, waits up to `timeout` for the running ones, and then brings `staged` up to date, in the
    /// context that `limit_context` returns for the remaining time. Also returns when the pause began.
    fn pause_commands(
        &self,
        staged: &mut StagedStore,
        timeout: Duration,
        context: &Context,
        limit_context: impl FnOnce(Duration) -> Context,
    ) -> ApiResult<(LeafGuard<'_>, Instant)> {
        let cancel_exchange = |leaf: &ApiResult<Leaf>| leaf.iter().for_each(Leaf::cancel_exchange);
        let guard = self.leaf.read();
        let leaf = require_open_leaf(&guard)?;
        leaf.announce_exchange();
        std::thread::sleep(EXCHANGE_NOTICE_PERIOD);
        // This leaves little for the pause.
        let result = staged.catch_up(leaf, context);
        result.inspect_err(|_| leaf.cancel_exchange())?;
        leaf.end_long_waits();
        drop(guard);
        let start_time = Instant::now();
        let guard = self.leaf.try_write_for(timeout);
        self.reclone_schedule.lock().has_outlasting_command = guard.is_none();
        let Some(guard) = guard else {
            cancel_exchange(&self.leaf.read());
            let message = "another command is still using the old store";
            return Err(
                ApiError::new(ErrorCode::Timeout, message).with_hint("run the command again")
            );
        };
        cancel_exchange(&guard);
        let context = limit_context(timeout.saturating_sub(start_time.elapsed()));
        staged.catch_up(require_open_leaf(&guard)?, &context)?;
        Ok((guard, start_time))
    }
}
