//! A sample of each variant that 0.5.0 has. The fields of a sample have distinct values, so that their order is pinned.

use bytes::Bytes;
use weir_format::{Batch, Id, Kind, Lane, Ledger, LedgerHead, Origin, Reference, VersionVector};
use weir_protocol::*;

const FIRST_ID: Id = Id([0x11; 32]);
const SECOND_ID: Id = Id([0x22; 32]);
const REQUEST_ID: u64 = 200;
/// Frames carry records without parsing them.
const RECORDS: Bytes = Bytes::from_static(b"records");
const FENCE: Fence = Fence {
    epoch: 1,
    term: 2,
    number: 3,
    value_age_milliseconds: 4,
};

pub(crate) fn create_hello() -> Hello {
    Hello {
        capabilities: Capabilities(1),
        repository: "repository".into(),
        name: "leaf".into(),
        lane: Lane::Small,
        is_scoped: true,
        token: Some("secret".into()),
        release: Release::UNANNOUNCED,
    }
}

pub(crate) fn create_welcome() -> Welcome {
    Welcome {
        capabilities: Capabilities(1),
        name: "hub".into(),
        state: NodeState::Serving,
        is_lagging: true,
        release: Release::UNANNOUNCED,
    }
}

fn create_origin(lane: Lane) -> Origin {
    Origin::from_random(42, lane)
}

fn create_vector(sequence: u64) -> VersionVector {
    Lane::ALL
        .map(create_origin)
        .into_iter()
        .zip([sequence, 300])
        .collect()
}

fn list_references() -> Vec<Reference> {
    let kinds = [
        Kind::Blob,
        Kind::ChunkList,
        Kind::Manifest,
        Kind::Admin,
        Kind::LedgerPage,
    ];
    kinds.map(|kind| Reference { id: FIRST_ID, kind }).into()
}

fn create_error(code: ErrorCode) -> SyncError {
    SyncError::new(code, "cause")
}

fn create_policy() -> Policy {
    Policy::new(vec!["agent-*".into()], vec!["unit".into()]).unwrap()
}

fn create_ledger_head(ledger: Ledger, page_number: u64) -> LedgerHead {
    LedgerHead {
        ledger,
        page_number,
        id: SECOND_ID,
    }
}

fn create_record(state: BranchState) -> BranchRecord {
    let branch = match state {
        BranchState::Ledger(head) => BranchRecord::get_ledger_name(head.ledger),
        _ => "main",
    };
    BranchRecord {
        branch: branch.into(),
        position: TipPosition {
            epoch: 1_800_000_000,
            index: 300,
        },
        state,
        policy: Policy::default(),
        is_adopting: false,
        former_tip: None,
    }
}

/// Returns a record of each state with each combination of the flags.
fn list_branch_records() -> Vec<BranchRecord> {
    let states = [
        BranchState::Unprotected,
        BranchState::AwaitingFirstTip,
        BranchState::Tip(FIRST_ID),
        BranchState::Ledger(create_ledger_head(Ledger::Tags, 5)),
        BranchState::Ledger(create_ledger_head(Ledger::Checks, 5)),
    ];
    let add_flags = |state| {
        (0..8).map(move |flags| BranchRecord {
            policy: if flags & 1 == 0 {
                Policy::default()
            } else {
                create_policy()
            },
            is_adopting: flags & 2 != 0,
            former_tip: (flags & 4 != 0).then(|| SECOND_ID.into()),
            ..create_record(state)
        })
    };
    states.into_iter().flat_map(add_flags).collect()
}

fn create_tag() -> Tag {
    let mut tag = Tag::new("v1".into(), FIRST_ID, b"annotation".to_vec()).unwrap();
    (tag.created_by, tag.time) = ("token".into(), 1_800_000_000);
    tag
}

fn create_check_result(state: CheckState) -> CheckResult {
    let mut result = CheckResult::new("unit".into(), state, 9).unwrap();
    (result.set_by, result.time) = ("token".into(), 1_800_000_000);
    result
}

fn list_branch_requests() -> Vec<BranchRequest> {
    let set_protection = |policy| BranchRequest::SetProtection {
        branch: "main".into(),
        policy,
    };
    let set_check = |state| BranchRequest::SetCheck(FIRST_ID, create_check_result(state));
    let mut requests = vec![
        BranchRequest::ConfirmTips,
        set_protection(Some(create_policy())),
        set_protection(Some(Policy::default())),
        set_protection(None),
        BranchRequest::CreateTags(vec![create_tag()]),
        set_check(CheckState::Passed),
        set_check(CheckState::Failed),
        BranchRequest::ListChecks(FIRST_ID),
        BranchRequest::CreateTag(create_tag()),
        BranchRequest::Fenced(FENCE, set_protection(None).into()),
        BranchRequest::Fenced(FENCE, set_check(CheckState::Passed).into()),
    ];
    for (kind, message, requested_by) in [
        (LandingKind::Explicit, Some("Land"), Some("token")),
        (LandingKind::Implied, None, Some("token")),
        (LandingKind::Delayed, Some("Land"), None),
    ] {
        requests.push(BranchRequest::Land(LandingRequest {
            source: FIRST_ID,
            branch: "main".into(),
            message: message.map(Into::into),
            limits: Default::default(),
            requested_by: requested_by.map(Into::into),
            kind,
        }));
    }
    for action in [LockAction::Acquire, LockAction::Renew, LockAction::Release] {
        let branches = vec![("first".into(), Some(FIRST_ID)), ("second".into(), None)];
        requests.push(BranchRequest::Lock(LockRequest {
            owner: 7,
            action,
            branches,
        }));
    }
    requests
}

fn list_branch_responses() -> Vec<BranchResponse> {
    let record = || create_record(BranchState::Tip(FIRST_ID));
    let mut responses = vec![
        BranchResponse::Landing(LandingOutcome::Landed {
            id: SECOND_ID,
            already_landed: true,
            record: record(),
            stored_by: vec!["hub-1".into(), "hub-2".into()],
        }),
        BranchResponse::Landing(LandingOutcome::Conflicted {
            conflicts: vec![LandingConflict {
                path: b"a/b".to_vec(),
                kind: "content".into(),
            }],
            record: record(),
        }),
        BranchResponse::ConfirmedTips(vec![record()]),
        BranchResponse::Tags {
            outcomes: vec![
                TagOutcome::Created,
                TagOutcome::Unchanged,
                TagOutcome::Taken(FIRST_ID),
                TagOutcome::ProtectedBranch,
                TagOutcome::PrefixConflict,
                TagOutcome::OpenBranch,
            ],
            record: Some(record()),
        },
        BranchResponse::Checks {
            results: vec![create_check_result(CheckState::Passed)],
            records: Vec::new(),
        },
        BranchResponse::Lock(LockOutcome::Applied(vec![FIRST_ID])),
        BranchResponse::Lock(LockOutcome::Taken("task".into())),
        BranchResponse::Lock(LockOutcome::Protected("main".into())),
        BranchResponse::Fence(FENCE),
    ];
    let reasons = [
        RefusalReason::UnknownBranch,
        RefusalReason::UnrelatedHistories,
        RefusalReason::ClosingManifest,
        RefusalReason::InvalidResult,
        RefusalReason::RevertedWork,
        RefusalReason::Forbidden,
        RefusalReason::ChecksPending,
        RefusalReason::NotProtected,
        RefusalReason::Abandoned,
    ];
    responses.extend(reasons.map(|reason| {
        BranchResponse::Landing(LandingOutcome::Refused {
            reason,
            message: "cause".into(),
        })
    }));
    responses
}

fn list_branch_messages() -> Vec<BranchMessage> {
    let request_id = REQUEST_ID;
    let mut messages = vec![
        BranchMessage::Rejected {
            request_id,
            error: create_error(ErrorCode::Unavailable),
        },
        BranchMessage::FetchPages {
            head: create_ledger_head(Ledger::Tags, 5),
            known: Some(create_ledger_head(Ledger::Tags, 4)),
        },
        BranchMessage::Pages(RECORDS),
        BranchMessage::Epoch {
            epoch: 1_800_000_000,
            names: vec!["main".into()],
        },
    ];
    let requests = list_branch_requests().into_iter();
    messages.extend(requests.map(|request| BranchMessage::Request {
        request_id,
        request,
    }));
    let responses = list_branch_responses().into_iter();
    messages.extend(responses.map(|response| BranchMessage::Response {
        request_id,
        response,
    }));
    messages.extend(
        list_branch_records()
            .into_iter()
            .map(|record| BranchMessage::Records(vec![record])),
    );
    messages
}

fn list_queries() -> [ListingQuery; 5] {
    let rules = vec![BranchRule {
        pattern: "task-*".into(),
        depth: 3,
    }];
    [
        ListingQuery::Heads {
            rules: rules.clone(),
            after: Some(FIRST_ID),
        },
        ListingQuery::Timeline {
            rules,
            cursor: 4,
            should_wait: true,
            unchecked_heads: vec![FIRST_ID],
        },
        ListingQuery::Branch {
            branch: "main".into(),
            unchecked_heads: vec![FIRST_ID],
        },
        ListingQuery::Ancestors {
            roots: vec![(FIRST_ID, 2)],
            limit: 9,
        },
        ListingQuery::MergeBases([FIRST_ID, SECOND_ID]),
    ]
}

pub(crate) fn list_messages() -> Vec<Message> {
    let (request_id, origin, vector) = (REQUEST_ID, create_origin(Lane::Bulk), || create_vector(1));
    let condition = Condition {
        batch: Some(BatchIdentity {
            origin,
            sequence: 3,
            hash: BatchHash([9; 16]),
        }),
        durable: vec![Reference::blob(FIRST_ID)],
        visible: vec![SECOND_ID],
    };
    let create_batch = |pushed_by| {
        Message::Batch(Batch {
            origin,
            sequence: 1,
            pushed_by,
            body: RECORDS,
        })
    };
    let fetch_deltas = |target| Message::FetchDeltas {
        request_id,
        fetch: DeltaFetch {
            known: vec![SECOND_ID],
            recent_prefixes: vec![7],
            target,
        },
    };
    let mut messages = vec![
        Message::Hello(create_hello()),
        Message::Hello(Hello {
            lane: Lane::Bulk,
            token: None,
            ..create_hello()
        }),
        Message::Progress(Progress {
            is_lagging: true,
            consumed_bytes: 9,
            durable_changes: vector(),
            ..Progress::default()
        }),
        Message::Progress(Progress {
            is_stalled: true,
            ..Progress::default()
        }),
        Message::Synchronize(PeerState {
            state: NodeState::Draining,
            origins: Lane::ALL.map(create_origin),
            durable: vector(),
            remembered: create_vector(2),
        }),
        Message::Subscribe { vector: vector() },
        Message::SubscribeOrigin { origin, after: 4 },
        Message::UnsubscribeOrigin { origin },
        create_batch(Some("token".into())),
        create_batch(None),
        Message::Push {
            request_id,
            require_visible: true,
            records: RECORDS,
        },
        Message::Acknowledged {
            request_id,
            hubs: ["hub-1".into(), "hub-2".into()],
        },
        Message::Rejected {
            request_id,
            error: create_error(ErrorCode::Overloaded),
        },
        Message::Confirm(vec![(1, condition), (2, Condition::default())]),
        Message::Confirmed(vec![1, 200]),
        Message::Pull { request_id },
        Message::Position {
            request_id,
            vector: vector(),
        },
        Message::Fetch {
            request_id,
            references: list_references(),
        },
        Message::Artifacts {
            request_id,
            searched_count: 1,
            records: RECORDS,
        },
        Message::Digest(Digest {
            vector_hash: 1,
            visible_hash: 2,
        }),
        Message::ListVisible { cursor: 7 },
        Message::VisibleList {
            next_cursor: 8,
            ids: vec![FIRST_ID],
        },
        Message::Unsubscribe,
        Message::HubChanges(list_admin_changes()),
        Message::Listing {
            request_id,
            listing: Listing {
                entries: vec![(FIRST_ID, u32::MAX)],
                retired_heads: vec![SECOND_ID],
                cursor: 4,
                last_id: Some(FIRST_ID),
            },
        },
        Message::Pace {
            interval_milliseconds: 100,
        },
        Message::FetchBatches(vec![(origin, 3, 7)]),
        Message::PlanCatchUp {
            request_id,
            vector: vector(),
        },
        Message::CatchUpPlan {
            request_id,
            slices: vec![vector(), create_vector(2)],
            remaining_bytes: 1 << 41,
        },
        Message::Ordering(RECORDS),
        Message::LostBatch {
            origin,
            sequence: 2,
        },
        Message::Ping { payload: u64::MAX },
        Message::Pong { payload: 1 },
        Message::ProbeLag,
        Message::LagPosition { vector: vector() },
        Message::RequestRecoveryTarget { request_id },
        Message::RecoveryTarget {
            request_id,
            vector: vector(),
        },
        Message::BatchMismatch {
            origin,
            sequence: 2,
        },
        Message::RequestAdminRecords,
        Message::AdminRecords(vec![RECORDS]),
        fetch_deltas(DeltaTarget::Manifest(FIRST_ID)),
        fetch_deltas(DeltaTarget::Files(vec![(
            Reference::blob(FIRST_ID),
            b"a/b".to_vec(),
        )])),
        Message::PatchedArtifacts {
            request_id,
            patches: vec![ManifestPatch {
                id: FIRST_ID,
                bases: vec![SECOND_ID],
                length: 300,
                delta: Bytes::from_static(b"delta"),
            }],
            records: RECORDS,
        },
        Message::FindAbsent {
            request_id,
            references: vec![Reference::manifest(FIRST_ID)],
        },
        Message::Absent {
            request_id,
            references: vec![Reference::manifest(FIRST_ID)],
        },
        Message::Unresolvable {
            request_ids: vec![request_id],
            references: vec![Reference::blob(FIRST_ID)],
        },
    ];
    let states = [
        NodeState::Serving,
        NodeState::Recovering,
        NodeState::Isolated,
        NodeState::DiskFull,
        NodeState::Failed,
        NodeState::Draining,
        NodeState::Removed,
    ];
    messages.extend(states.map(|state| {
        Message::Welcome(Welcome {
            state,
            ..create_welcome()
        })
    }));
    let codes = [
        ErrorCode::UnsupportedVersion,
        ErrorCode::WrongRepository,
        ErrorCode::Unauthenticated,
        ErrorCode::PermissionDenied,
        ErrorCode::InvalidInput,
        ErrorCode::MissingBase,
        ErrorCode::Incomplete,
        ErrorCode::Unavailable,
        ErrorCode::Overloaded,
        ErrorCode::StorageFailure,
        ErrorCode::NotFound,
        ErrorCode::QuotaExceeded,
        ErrorCode::DiskFull,
        ErrorCode::DamagedWrite,
        ErrorCode::UnresolvableWrite,
    ];
    messages.extend(codes.map(|code| Message::Refused(create_error(code))));
    messages.extend(list_queries().map(|query| Message::List { request_id, query }));
    messages.extend(list_branch_messages().into_iter().map(Message::Branch));
    messages
}

pub(crate) fn list_ordering_messages() -> Vec<OrderingMessage> {
    let (request_id, nonce, vector) = (REQUEST_ID, 9, || create_vector(1));
    let entries = || vec![[FIRST_ID, SECOND_ID]];
    vec![
        OrderingMessage::Consensus(RECORDS),
        OrderingMessage::Forward {
            request_id,
            request: BranchRequest::ListChecks(FIRST_ID),
            is_source_visible: true,
            revocation_count: 2,
        },
        OrderingMessage::Answer {
            request_id,
            result: Ok(BranchResponse::Fence(FENCE)),
        },
        OrderingMessage::Answer {
            request_id,
            result: Err(create_error(ErrorCode::Overloaded)),
        },
        OrderingMessage::ClosedAnswer {
            request_id,
            response: BranchResponse::Fence(FENCE),
            closing_id: FIRST_ID,
        },
        OrderingMessage::NotLeader { request_id },
        OrderingMessage::WatchVisible(vec![FIRST_ID]),
        OrderingMessage::Visible(vec![FIRST_ID]),
        OrderingMessage::QueryVector { nonce },
        OrderingMessage::DurableVector {
            nonce,
            vector: vector(),
        },
        OrderingMessage::StoredRecords(vec![create_record(BranchState::Tip(FIRST_ID))]),
        OrderingMessage::Lineage {
            positions: vec![TipPosition { epoch: 1, index: 2 }],
            vector: vector(),
        },
        OrderingMessage::DeferredLandings(DeferredLandingMessage::Store {
            nonce,
            entries: entries(),
        }),
        OrderingMessage::DeferredLandings(DeferredLandingMessage::Stored { nonce }),
        OrderingMessage::DeferredLandings(DeferredLandingMessage::Refused(entries())),
    ]
}

pub(crate) fn list_admin_changes() -> Vec<AdminChange> {
    let hub = HubAddress {
        name: "hub".into(),
        address: "127.0.0.1:7400".into(),
    };
    let mut changes = vec![
        AdminChange::AddHub { hub, generation: 1 },
        AdminChange::RevokeToken { hash: FIRST_ID },
        AdminChange::RebuildGroup { min_epoch: 300 },
        AdminChange::RebuildAfterRemoval { min_epoch: 300 },
    ];
    let removals = [
        Removal::UpToGeneration(2),
        Removal::Draining,
        Removal::Revoked,
    ];
    changes.extend(removals.map(|removal| AdminChange::RemoveHub {
        name: "hub".into(),
        removal,
    }));
    for access in [Access::Read, Access::Write] {
        for (expiry_time, checks) in [(None, vec![]), (Some(1_800_000_000), vec!["unit".into()])] {
            changes.push(AdminChange::AddToken(Token {
                expiry_time,
                checks,
                ..Token::new("token", FIRST_ID, access)
            }));
        }
    }
    changes
}
