//! The replicated log that orders the tips of protected branches.
//!
//! [`Consensus`] wraps the `raft` library as a deterministic state machine without I/O. Its host passes in messages,
//! the time and finished flushes, calls [`Consensus::poll`], and performs the [`Output`]s. docs/internals/consensus.md states
//! the rules that it adds to Raft, and `weir-model` checks them: change a rule only together with that model.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod bound;
mod consensus;
mod flush_timer;
mod formation;
mod interface;
mod joiner;
mod log;
mod message;
mod options;
#[cfg(test)]
mod pins;
mod replica;
mod reports;
mod rounds;
mod sites;
mod state;
mod status;

pub use consensus::Consensus;
pub use flush_timer::STALL_TIMEOUT;
pub use interface::{BranchChange, Host, Leadership, Membership, NotLeader, Output, Time};
pub use log::{FlushJob, FlushResult, LOG_FILE_NAME};
pub use message::{MessageKind, get_message_kind};
pub use options::{MAX_VOTER_COUNT, MIN_VOTER_COUNT, Options, Tuning};
pub use sites::{are_voters_spread, compute_voter_count};
pub use status::{ConsensusStatus, RecordPositions, Role};
