//! The input, the working state and the output of one job of a sequencer.

use std::sync::Arc;

use weir_format::{Id, LandingNumber};
use weir_protocol::{BranchState, LandingConflict, PauseRequest, Policy};

use crate::error::LandingError;
use crate::landing::{Landing, Requester, SlowWork};
use crate::ledger::Inclusion;
use crate::view::ProposalView;
use crate::writer::Artifacts;
use crate::{LedgerHeads, Proposal};

pub(crate) enum Task {
    Land(Box<Landing>),
    SetProtection {
        ticket: u64,
        /// `None` ends the protection.
        policy: Option<Policy>,
    },
    SetPause(u64, PauseRequest),
    /// Gives a newly protected branch its first tip, and lists its other heads.
    BeginAdoption,
    EndAdoption,
}

/// An element of a branch's sequence. It takes effect once every proposal before it has committed.
pub(crate) enum Step {
    Propose(Proposal),
    Answer(Requester, Result<Decision, LandingError>),
    /// Holds back the later steps until this manifest is visible.
    AwaitManifest(Id),
    /// Holds back the later steps until the inclusions of this landing precede them in the log.
    AwaitInclusions(LandingNumber),
}

impl Step {
    /// Returns the manifest that must be visible on the leader before the step takes effect.
    pub(crate) fn get_required_id(&self) -> Option<Id> {
        match *self {
            Self::Propose(Proposal {
                state: BranchState::Tip(id),
                ..
            })
            | Self::AwaitManifest(id) => Some(id),
            _ => None,
        }
    }
}

/// What decides whether a landed source is closed, and whether the answer waits for that.
pub(crate) struct SourceState {
    pub(crate) id: Id,
    pub(crate) branch: String,
    pub(crate) has_child: bool,
    /// Whether an import or a git push wrote it, on another branch than the landing's.
    pub(crate) is_from_git: bool,
    /// Whether the request, with the limits of its token, may close it.
    pub(crate) may_close: bool,
}

pub(crate) enum Decision {
    Landed {
        /// The sequencer sets it once the landing is decided.
        source: Option<SourceState>,
        id: Id,
        already_landed: bool,
        /// The ancestors of `source` that are on the target branch, and that this landing brings in.
        merged_ids: Vec<Id>,
        /// Those that may be heads of other branches, if the landing closes them.
        included_ids: Vec<Id>,
    },
    Conflicted(Vec<LandingConflict>),
    /// The source conflicts with this head of a branch that stays unprotected.
    ConflictedWithHead(Id, Vec<LandingConflict>),
    ProtectionSet,
}

/// What one job of a sequencer produces.
#[derive(Default)]
pub(crate) struct Batch {
    pub(crate) steps: Vec<Step>,
    pub(crate) artifacts: Artifacts,
    pub(crate) inclusions: Vec<Inclusion>,
    /// The landings that need a job of their own.
    pub(crate) slow_landings: Vec<(Box<Landing>, SlowWork)>,
    /// The tasks to run again before any other.
    pub(crate) returned_tasks: Vec<Task>,
    /// The landings that wait for an older one's reserved paths.
    pub(crate) blocked_tasks: Vec<Task>,
    pub(crate) has_released_paths: bool,
    /// The result of a [`Task::BeginAdoption`].
    pub(crate) adopted_heads: Option<Result<Vec<AdoptedHead>, LandingError>>,
}

/// How far a landing came in one turn.
pub(crate) enum Progress {
    Decided(Decision),
    Slow(SlowWork),
    Blocked,
    /// It gave the branch its first tip, and lands on that in the next batch.
    Returned,
}

/// The state of one job.
pub(crate) struct Run {
    pub(crate) batch: Batch,
    pub(crate) view: Arc<ProposalView>,
    pub(crate) unix_time: u64,
    /// The heads that were committed when the job started.
    pub(crate) ledgers: LedgerHeads,
    /// Whether the queue has no other work, so that reading a source and merging its content delays nothing.
    pub(crate) is_idle: bool,
    pub(crate) is_finalized: bool,
    /// Until this is true, a landing has the result that 0.6.0 gives it.
    pub(crate) is_finalized_at_0_7: bool,
}

/// A head that a branch had when it became protected.
pub(crate) struct AdoptedHead {
    pub(crate) id: Id,
    /// The name of the token that pushed it.
    pub(crate) pusher: Option<Arc<str>>,
    /// The [`weir_format::Pusher::revocation_count`], unless a leader wrote the head.
    pub(crate) revocation_count: Option<u64>,
}
