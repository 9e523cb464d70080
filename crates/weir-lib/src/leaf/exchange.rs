//! Lets a daemon exchange a leaf's store while its trees stay open (journal/design/reclone.md).

use std::time::{Duration, Instant};

use super::Leaf;
use crate::location::LeafLock;
use crate::{ApiError, ApiResult, Context, ErrorCode};

/// No wait polls less often, so all have noticed a due exchange after this long.
pub const EXCHANGE_NOTICE_PERIOD: Duration = super::wait::POLL_INTERVAL;
const DUE_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A younger wait is likely to end soon, and the exchange waits for it.
const MIN_YIELDING_WAIT_AGE: Duration = Duration::from_millis(100);
const EXCHANGE_DETAIL: &str = "replacing_store";

#[derive(Default, PartialEq)]
pub(super) enum ExchangeStage {
    #[default]
    None,
    Announced,
    Due,
}

/// Whether `error` is that of [`Leaf::yield_to_exchange`]. A command must not take it for a hub that is unreachable.
pub(crate) fn is_caused_by_exchange(error: &ApiError) -> bool {
    error.details.contains_key(EXCHANGE_DETAIL)
}

impl Leaf {
    /// Makes waits poll often, so that they notice [`Self::end_long_waits`] at once.
    pub fn announce_exchange(&self) {
        *self.exchange_stage.lock() = ExchangeStage::Announced;
    }

    /// Makes each long wait end with a retryable error, if its caller repeats the operation.
    pub fn end_long_waits(&self) {
        *self.exchange_stage.lock() = ExchangeStage::Due;
    }

    /// Undoes [`Self::announce_exchange`] and [`Self::end_long_waits`].
    pub fn cancel_exchange(&self) {
        *self.exchange_stage.lock() = ExchangeStage::None;
    }

    /// Returns how long a wait that usually polls at `interval` may sleep now.
    pub(crate) fn limit_poll_interval(&self, interval: Duration) -> Duration {
        match *self.exchange_stage.lock() {
            ExchangeStage::None => interval,
            _ => DUE_POLL_INTERVAL,
        }
    }

    /// Fails if the wait that began at `start_time` is to release the leaf.
    pub(crate) fn yield_to_exchange(
        &self,
        start_time: Instant,
        context: &Context,
    ) -> ApiResult<()> {
        if *self.exchange_stage.lock() == ExchangeStage::Due
            && start_time.elapsed() >= MIN_YIELDING_WAIT_AGE
            && context.get_caller().request_repetition()
        {
            let error = ApiError::new(ErrorCode::Unavailable, "the daemon is replacing its store");
            return Err(error
                .with_hint("run the command again")
                .with_detail(EXCHANGE_DETAIL, true));
        }
        Ok(())
    }

    /// Calls `exchange`, which stops the node, and returns the leaf opened again. That takes over the open trees, which
    /// no operation may be using. Mounts wait for their content meanwhile.
    pub fn reopen_after(
        &self,
        exchange: impl FnOnce(),
        lock: &LeafLock,
        context: &Context,
    ) -> ApiResult<Self> {
        let service = self.trees.take_content_service();
        let mut history = service.as_ref().map(|service| service.lock_history());
        exchange();
        let leaf = Self::recover(lock, self.connectivity, Some(self), context)
            .inspect_err(|_| self.close_all_trees())?;
        if let Some(history) = &mut history {
            **history = leaf.queries.history().clone();
        }
        drop(history);
        leaf.trees.set_content_service(service);
        Ok(leaf)
    }

    /// Moves the open trees of `previous` to this leaf. They hold nothing of a store.
    pub(super) fn adopt_trees(&self, previous: &Self) {
        self.trees.adopt_entries(&previous.trees);
        self.git_directories
            .adopt_entries(&previous.git_directories);
        self.sandboxes.adopt_trees(&previous.sandboxes);
    }
}
