//! Properties of the wire message parser.

use bytes::Bytes;
use weir_format::{
    Batch, Id, Lane, Origin, Reference, VersionVector, encode_records, parse_records,
};
use weir_protocol::{
    AdminChange, BatchHash, BatchIdentity, BranchMessage, BranchRecord, BranchRequest,
    BranchResponse, BranchRule, BranchState, Capabilities, Condition, DeltaFetch, DeltaTarget,
    Digest, ErrorCode, FRAME_HEADER_BYTES, Hello, HubAddress, LandingConflict, LandingKind,
    LandingOutcome, LandingRequest, Listing, ListingQuery, Message, NodeState, OrderingMessage,
    PeerState, Progress, RefusalReason, SyncError, TipPosition, Welcome, parse_frame_header,
};

use crate::format::create_records;
use crate::ledger::{create_ledger_messages, create_policy};

/// `input` is a frame body. An accepted message survives encoding, in a frame whose header has its length.
pub(crate) fn check_message(input: &[u8]) -> bool {
    let Ok(message) = Message::decode(&Bytes::copy_from_slice(input)) else {
        return false;
    };
    let mut header = message.encode();
    let body = header.split_off(FRAME_HEADER_BYTES);
    assert_eq!(
        parse_frame_header(
            header[..].try_into().expect("it was split there"),
            usize::MAX
        ),
        Ok(body.len())
    );
    assert_eq!(Message::decode(&body).as_ref(), Ok(&message));
    if let Message::Ordering(body) = &message
        && let Ok(inner) = OrderingMessage::decode(body)
    {
        assert_eq!(OrderingMessage::decode(&inner.encode()), Ok(inner));
    }
    if let Some(bytes) = message.get_records()
        && let Ok(records) = parse_records(bytes.clone())
    {
        assert_eq!(encode_records(&records), bytes);
    }
    true
}

/// Valid inputs of [`check_message`]. Mutations of the tag byte reach the messages with simple fields.
pub(crate) fn create_message_seeds() -> Vec<Vec<u8>> {
    let (id, name) = (Id([7; 32]), "hub-1".to_owned());
    let origins = [Lane::Small, Lane::Bulk].map(|lane| Origin::from_random(42, lane));
    let vector: VersionVector = origins.into_iter().zip([1, 300]).collect();
    let records = create_records();
    let hub = HubAddress {
        name: name.clone(),
        address: "127.0.0.1:7400".to_owned(),
    };
    let condition = Condition {
        batch: Some(BatchIdentity {
            origin: origins[0],
            sequence: 5,
            hash: BatchHash([9; 16]),
        }),
        durable: vec![Reference::blob(id)],
        visible: vec![id],
    };
    let messages = [
        Message::Hello(Hello::new("repository", &name, Lane::Small, Some("token"))),
        Message::Welcome(Welcome {
            capabilities: Capabilities::SUPPORTED,
            name: name.clone(),
            state: NodeState::Recovering,
            is_lagging: false,
            release: weir_protocol::Release::CURRENT,
        }),
        Message::Progress(Progress {
            durable_changes: vector.clone(),
            ..Progress::default()
        }),
        Message::Synchronize(PeerState {
            state: NodeState::Serving,
            origins,
            durable: vector.clone(),
            remembered: VersionVector::default(),
        }),
        Message::Subscribe { vector },
        Message::Batch(Batch::from_records(origins[0], 1, &records)),
        Message::Push {
            request_id: 1,
            require_visible: true,
            records: encode_records(&records[..1]),
        },
        Message::Acknowledged {
            request_id: 1,
            hubs: [name, "hub-2".to_owned()],
        },
        Message::Rejected {
            request_id: 1,
            error: SyncError::new(ErrorCode::Overloaded, "overloaded"),
        },
        Message::Confirm(vec![(1, condition), (2, Condition::default())]),
        Message::Confirmed(vec![1, 200]),
        Message::Fetch {
            request_id: 1,
            references: vec![Reference::manifest(id)],
        },
        Message::FetchDeltas {
            request_id: 1,
            fetch: DeltaFetch {
                recent_prefixes: vec![7],
                known: vec![id],
                target: DeltaTarget::Files(vec![(Reference::blob(id), b"a/b".to_vec())]),
            },
        },
        Message::Digest(Digest {
            vector_hash: 1,
            visible_hash: u64::MAX,
        }),
        Message::VisibleList {
            next_cursor: 9,
            ids: vec![id],
        },
        Message::HubChanges(vec![AdminChange::AddHub { hub, generation: 1 }]),
    ];
    messages
        .into_iter()
        .chain(create_branch_messages(id))
        .chain(create_ledger_messages())
        .chain(create_listing_messages(id))
        .map(|message| message.encode()[FRAME_HEADER_BYTES..].to_vec())
        .collect()
}

fn create_branch_messages(id: Id) -> impl Iterator<Item = Message> {
    let record = BranchRecord {
        branch: "main".to_owned(),
        position: TipPosition {
            epoch: 1_800_000_000,
            index: 300,
        },
        state: BranchState::Tip(id),
        policy: create_policy(),
        is_adopting: true,
        former_tip: None,
    };
    let request = BranchRequest::Land(LandingRequest {
        source: id,
        branch: record.branch.clone(),
        message: Some("Land".to_owned()),
        limits: Default::default(),
        requested_by: None,
        kind: LandingKind::Explicit,
    });
    let conflicts = vec![LandingConflict {
        path: b"a/b".to_vec(),
        kind: "content".to_owned(),
    }];
    let outcomes = [
        LandingOutcome::Landed {
            id,
            already_landed: true,
            record: record.clone(),
            stored_by: vec!["hub-1".to_owned()],
        },
        LandingOutcome::Conflicted {
            conflicts,
            record: record.clone(),
        },
        LandingOutcome::Refused {
            reason: RefusalReason::UnknownBranch,
            message: "unknown".to_owned(),
        },
    ];
    let responses = outcomes
        .map(BranchResponse::Landing)
        .into_iter()
        .chain([BranchResponse::ConfirmedTips(vec![record.clone()])]);
    let ordering_messages = [
        OrderingMessage::Forward {
            request_id: 1,
            request: request.clone(),
            is_source_visible: true,
            revocation_count: 1,
        },
        OrderingMessage::Answer {
            request_id: 1,
            result: Ok(BranchResponse::ConfirmedTips(Vec::new())),
        },
        OrderingMessage::Answer {
            request_id: 1,
            result: Err(SyncError::new(ErrorCode::Overloaded, "overloaded")),
        },
        OrderingMessage::WatchVisible(vec![id]),
        OrderingMessage::QueryVector { nonce: 1 },
        OrderingMessage::DurableVector {
            nonce: 1,
            vector: Default::default(),
        },
    ];
    responses
        .map(|response| BranchMessage::Response {
            request_id: 1,
            response,
        })
        .chain([
            BranchMessage::Request {
                request_id: 1,
                request,
            },
            BranchMessage::Records(vec![record]),
        ])
        .map(Message::Branch)
        .chain(ordering_messages.map(|message| Message::Ordering(message.encode())))
}

fn create_listing_messages(id: Id) -> impl Iterator<Item = Message> {
    let rules = vec![BranchRule {
        pattern: "task-*".to_owned(),
        depth: 2,
    }];
    let queries = [
        ListingQuery::Heads {
            rules: rules.clone(),
            after: Some(id),
        },
        ListingQuery::Timeline {
            rules,
            cursor: 300,
            should_wait: true,
            unchecked_heads: vec![id],
        },
        ListingQuery::Branch {
            branch: "main".to_owned(),
            unchecked_heads: vec![id],
        },
        ListingQuery::Ancestors {
            roots: vec![(id, 3)],
            limit: 100,
        },
        ListingQuery::MergeBases([id; 2]),
    ];
    let listing = Listing {
        entries: vec![(id, 1)],
        retired_heads: vec![id],
        ..Listing::default()
    };
    queries
        .into_iter()
        .map(|query| Message::List {
            request_id: 1,
            query,
        })
        .chain([Message::Listing {
            request_id: 1,
            listing,
        }])
}
