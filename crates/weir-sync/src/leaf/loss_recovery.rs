//! After a start that found part of the log lost, the leaf may show less than it did (P3). It is
//! [`crate::NodeState::Recovering`], in which no query is answered, until it has finished a pull.

use crate::replica::Replica;
use crate::{Action, Time};

/// The note that keeps the evidence of the loss, which the store soon stops reporting.
const METADATA_KEY: &str = "leaf recovery";
const COMPLETE: &[u8] = b"complete";
const INCOMPLETE: &[u8] = b"incomplete";
/// The id of the leaf's own pull, which [`crate::Input::Request`] reserves.
const PULL_REQUEST_ID: u64 = 1 << 63;

#[derive(PartialEq, Eq)]
pub(super) enum LossRecovery {
    Complete,
    PullDue(Time),
    Pulling,
}

impl LossRecovery {
    pub(super) fn load(replica: &mut Replica, has_lost_entries: bool) -> Self {
        if has_lost_entries {
            replica.set_metadata(METADATA_KEY, INCOMPLETE);
        } else if replica.store.get_metadata(METADATA_KEY).as_deref() != Some(INCOMPLETE) {
            return Self::Complete;
        }
        replica.set_state(crate::NodeState::Recovering);
        Self::PullDue(replica.now)
    }

    /// Returns the id of a pull that the leaf must begin now.
    pub(super) fn poll_pull(&mut self, now: Time) -> Option<u64> {
        match *self {
            Self::PullDue(time) if time <= now => {
                *self = Self::Pulling;
                Some(PULL_REQUEST_ID)
            }
            _ => None,
        }
    }

    /// Removes the reply to that pull from `actions`, if it is there.
    pub(super) fn take_reply(&mut self, replica: &mut Replica, actions: &mut Vec<Action>) {
        if *self != Self::Pulling {
            return;
        }
        let is_reply = |action: &mut Action| {
            matches!(
                action,
                Action::Reply {
                    request_id: PULL_REQUEST_ID,
                    ..
                }
            )
        };
        match actions.extract_if(.., is_reply).next() {
            Some(Action::Reply { result: Ok(_), .. }) => {
                replica.set_metadata(METADATA_KEY, COMPLETE);
                replica.wake_at(replica.now);
                *self = Self::Complete;
            }
            Some(_) => *self = Self::PullDue(replica.now + replica.tuning.connection_timeout),
            None => {}
        }
    }
}
