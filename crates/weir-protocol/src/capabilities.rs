//! What a node must understand to be sent each message (I18).
//!
//! No match here has a wildcard, so a new variant does not compile until it is assigned a capability.
//! docs/internals/compatibility.md has the rules.

use std::ops::BitOr;

use bytes::Bytes;

use crate::{
    AdminChange, BranchMessage, BranchRecord, BranchRequest, BranchResponse, CheckResult,
    Companion, DeferredLandingMessage, DeltaTarget, ErrorCode, LandingKind, LandingOutcome,
    ListingQuery, LockAction, LockOutcome, Message, OrderingMessage, Policy, RefusalReason,
    Release, SyncError,
};

/// The optional parts of the protocol that a node understands.
///
/// A message that is added to the protocol needs a bit, and is sent only to nodes that announce it. Unknown bits are
/// ignored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capabilities(pub u64);

impl Capabilities {
    /// Only the messages that every node understands.
    pub const NONE: Self = Self(0);
    /// [`Message::Branch`] and [`Message::Ordering`].
    pub const BRANCHES: Self = Self(1);
    /// Everything that 0.6.0 added.
    pub const RELEASE_0_6: Self = Self(2);
    /// In a [`Message::Hello`]: the client watches the hub on another connection, so this one needs few heartbeats, no
    /// digests and no updates of branch records. A hub with [`Self::RELEASE_0_6`] honours it.
    pub const QUIET: Self = Self(4);
    /// Everything that 0.7.0 added.
    pub const RELEASE_0_7: Self = Self(8);
    /// In a [`Message::Welcome`]: as a [`Message::Busy`].
    pub const BUSY: Self = Self(16);
    /// Everything that [`Release::PREVIOUS`] understands.
    pub const PREVIOUS: Self = Self(Self::BRANCHES.0 | Self::RELEASE_0_6.0);
    /// Everything that this release understands.
    pub const SUPPORTED: Self = Self(Self::PREVIOUS.0 | Self::RELEASE_0_7.0);

    /// Whether every capability of `other` is included.
    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    /// Returns the release at which the cluster must be finalized before a hub stores or forwards what requires these
    /// capabilities.
    pub fn get_required_release(self) -> Release {
        if self.contains(Self::RELEASE_0_7) {
            Release::FORMAT
        } else if self.contains(Self::RELEASE_0_6) {
            Release::PREVIOUS
        } else {
            Release::UNANNOUNCED
        }
    }
}

impl BitOr for Capabilities {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl FromIterator<Self> for Capabilities {
    fn from_iter<I: IntoIterator<Item = Self>>(values: I) -> Self {
        values.into_iter().fold(Self::NONE, BitOr::bitor)
    }
}

/// A frame for any number of receivers, with what they must have announced.
#[derive(Clone, Debug)]
pub struct EncodedMessage {
    /// The header and the body.
    pub frame: Bytes,
    /// The capabilities that the message and its nested messages require.
    pub required_capabilities: Capabilities,
}

impl From<&Message> for EncodedMessage {
    fn from(message: &Message) -> Self {
        Self {
            frame: message.encode(),
            required_capabilities: message.get_required_capabilities(),
        }
    }
}

impl From<&OrderingMessage> for EncodedMessage {
    fn from(message: &OrderingMessage) -> Self {
        Self {
            frame: Message::Ordering(message.encode()).encode(),
            required_capabilities: Capabilities::BRANCHES | message.get_required_capabilities(),
        }
    }
}

impl SyncError {
    /// Returns the error for `feature`, such as "a tip check", in a cluster that is not finalized. Every release
    /// decodes it, and reports it as `incompatible`.
    pub fn not_finalized(feature: &str) -> Self {
        let message = format!(
            "{feature} needs a cluster that is finalized at weir {}: upgrade every hub, then run \
             `weir cluster finalize`",
            Release::FORMAT
        );
        Self::new(ErrorCode::UnsupportedVersion, message)
    }
}

impl Message {
    /// Returns what a node must have announced to be sent this message. The body of [`Self::Ordering`] is opaque here,
    /// so send an [`OrderingMessage`] as an [`EncodedMessage`].
    pub fn get_required_capabilities(&self) -> Capabilities {
        match self {
            Self::Branch(message) => Capabilities::BRANCHES | message.get_required_capabilities(),
            Self::Ordering(_) => Capabilities::BRANCHES,
            Self::HubChanges(changes) => changes
                .iter()
                .map(AdminChange::get_required_capabilities)
                .collect(),
            Self::List { query, .. } => match query {
                ListingQuery::Heads { .. }
                | ListingQuery::Timeline { .. }
                | ListingQuery::Branch { .. }
                | ListingQuery::Ancestors { .. }
                | ListingQuery::MergeBases(_) => Capabilities::NONE,
                ListingQuery::NearestTag { .. } => Capabilities::RELEASE_0_7,
            },
            Self::FetchDeltas { fetch, .. } => match fetch.target {
                DeltaTarget::Manifest(_) | DeltaTarget::Files(_) => Capabilities::NONE,
            },
            Self::AttributedArtifacts { .. } => Capabilities::RELEASE_0_6,
            Self::FindOptionalMergeBases { .. }
            | Self::QueryRefused { .. }
            | Self::Busy
            | Self::CancelQuery { .. } => Capabilities::RELEASE_0_7,
            // A signed record of a new form exists only in a finalized cluster, whose hubs all understand it.
            Self::AdminRecords(_)
            | Self::Hello(_)
            | Self::Welcome(_)
            | Self::Refused(_)
            | Self::Progress(_)
            | Self::Synchronize(_)
            | Self::Subscribe { .. }
            | Self::SubscribeOrigin { .. }
            | Self::UnsubscribeOrigin { .. }
            | Self::Batch(_)
            | Self::Push { .. }
            | Self::Acknowledged { .. }
            | Self::Rejected { .. }
            | Self::Confirm(_)
            | Self::Confirmed(_)
            | Self::Pull { .. }
            | Self::Position { .. }
            | Self::Fetch { .. }
            | Self::Artifacts { .. }
            | Self::Digest(_)
            | Self::ListVisible { .. }
            | Self::VisibleList { .. }
            | Self::Unsubscribe
            | Self::Listing { .. }
            | Self::Pace { .. }
            | Self::FetchBatches(_)
            | Self::PlanCatchUp { .. }
            | Self::CatchUpPlan { .. }
            | Self::LostBatch { .. }
            | Self::Ping { .. }
            | Self::Pong { .. }
            | Self::ProbeLag
            | Self::LagPosition { .. }
            | Self::RequestRecoveryTarget { .. }
            | Self::RecoveryTarget { .. }
            | Self::BatchMismatch { .. }
            | Self::RequestAdminRecords
            | Self::PatchedArtifacts { .. }
            | Self::FindAbsent { .. }
            | Self::Absent { .. }
            | Self::Unresolvable { .. } => Capabilities::NONE,
        }
    }
}

impl BranchMessage {
    fn get_required_capabilities(&self) -> Capabilities {
        match self {
            Self::Request { request, .. } => request.get_required_capabilities(),
            Self::Response { response, .. } => response.get_required_capabilities(),
            Self::Records(records) => get_record_capabilities(records),
            Self::Epoch { names, .. } => {
                let is_companion = |name: &String| Companion::parse_record_name(name).is_some();
                require_0_6_if(names.iter().any(is_companion))
            }
            Self::MissingLedgers(_) => Capabilities::RELEASE_0_7,
            Self::Rejected { .. } | Self::FetchPages { .. } | Self::Pages(_) => Capabilities::NONE,
        }
    }
}

impl BranchRequest {
    /// Returns what a hub must understand to take the request. Hubs forward requests, so they refuse one that
    /// [needs finalization](Capabilities::get_required_release) until then.
    pub fn get_required_capabilities(&self) -> Capabilities {
        match self {
            Self::Fenced(..) if self.get_landing().is_some() => Capabilities::RELEASE_0_7,
            Self::Fenced(_, request) => request.get_required_capabilities(),
            Self::Land(request) => match request.kind {
                LandingKind::Explicit | LandingKind::Implied | LandingKind::Delayed => {
                    require_0_6_if(!request.limits.is_empty())
                }
                LandingKind::Cancellation | LandingKind::ForkQuery => Capabilities::RELEASE_0_6,
            },
            Self::Lock(request) => match request.action {
                LockAction::Acquire | LockAction::Renew | LockAction::Release => Capabilities::NONE,
                LockAction::AllocateNumber => Capabilities::RELEASE_0_6,
                LockAction::ReserveTime(_) => Capabilities::RELEASE_0_7,
            },
            Self::SetCheck(_, result) => result.get_required_capabilities(),
            Self::SetProtection { policy, .. } => {
                require_0_6_if(policy.as_ref().is_some_and(Policy::has_controls))
            }
            Self::SetPause(_) => Capabilities::RELEASE_0_6,
            Self::ConfirmTips | Self::CreateTags(_) | Self::ListChecks(_) | Self::CreateTag(_) => {
                Capabilities::NONE
            }
        }
    }
}

impl BranchResponse {
    fn get_required_capabilities(&self) -> Capabilities {
        match self {
            Self::Landing(LandingOutcome::Refused { reason, .. }) => match reason {
                RefusalReason::UnknownBranch
                | RefusalReason::UnrelatedHistories
                | RefusalReason::ClosingManifest
                | RefusalReason::InvalidResult
                | RefusalReason::RevertedWork
                | RefusalReason::Forbidden
                | RefusalReason::ChecksPending
                | RefusalReason::NotProtected
                | RefusalReason::Abandoned => Capabilities::NONE,
                RefusalReason::BranchPaused => Capabilities::RELEASE_0_6,
            },
            Self::Checks { results, records } => results
                .iter()
                .map(CheckResult::get_required_capabilities)
                .chain([get_record_capabilities(records)])
                .collect(),
            Self::ConfirmedTips(records) => get_record_capabilities(records),
            Self::Landing(LandingOutcome::Landed { .. } | LandingOutcome::Conflicted { .. })
            | Self::Tags { .. }
            | Self::Lock(
                LockOutcome::Applied(_) | LockOutcome::Taken(_) | LockOutcome::Protected(_),
            )
            | Self::Fence(_) => Capabilities::NONE,
            Self::Lock(LockOutcome::Numbered(_)) => Capabilities::RELEASE_0_6,
            Self::Lock(LockOutcome::Reserved(_)) => Capabilities::RELEASE_0_7,
        }
    }
}

impl CheckResult {
    fn get_required_capabilities(&self) -> Capabilities {
        require_0_6_if(self.has_details())
    }
}

fn get_record_capabilities(records: &[BranchRecord]) -> Capabilities {
    require_0_6_if(records.iter().any(BranchRecord::is_companion))
}

fn require_0_6_if(is_new: bool) -> Capabilities {
    if is_new {
        Capabilities::RELEASE_0_6
    } else {
        Capabilities::NONE
    }
}

impl OrderingMessage {
    fn get_required_capabilities(&self) -> Capabilities {
        match self {
            Self::Forward { request, .. } => request.get_required_capabilities(),
            Self::Answer {
                result: Ok(response),
                ..
            }
            | Self::ClosedAnswer { response, .. } => response.get_required_capabilities(),
            Self::StoredRecords(records) => get_record_capabilities(records),
            Self::DeferredLandings(
                DeferredLandingMessage::Store { .. }
                | DeferredLandingMessage::Stored { .. }
                | DeferredLandingMessage::Refused(_),
            ) => Capabilities::NONE,
            // The group itself waits for finalization before it sends a new kind of message or command.
            Self::Consensus(_)
            | Self::Answer { result: Err(_), .. }
            | Self::NotLeader { .. }
            | Self::WatchVisible(_)
            | Self::Visible(_)
            | Self::QueryVector { .. }
            | Self::DurableVector { .. }
            | Self::Lineage { .. } => Capabilities::NONE,
            Self::LinkProbe { .. } | Self::LinkAnswer { .. } => Capabilities::RELEASE_0_6,
            Self::QueryBranchVector { .. } => Capabilities::RELEASE_0_7,
        }
    }
}

impl AdminChange {
    /// Returns what a hub must understand to apply the change. Hubs refuse a record that
    /// [needs finalization](Capabilities::get_required_release) until then, except [`Self::Finalize`] itself.
    pub fn get_required_capabilities(&self) -> Capabilities {
        match self {
            Self::Finalize { .. } | Self::RevokeIssuedName { .. } => Capabilities::RELEASE_0_6,
            Self::AddToken(token) => require_0_6_if(token.needs_finalization()),
            Self::AddHub { .. }
            | Self::RemoveHub { .. }
            | Self::RevokeToken { .. }
            | Self::RebuildGroup { .. }
            | Self::RebuildAfterRemoval { .. } => Capabilities::NONE,
        }
    }
}
