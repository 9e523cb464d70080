//! The encoding of messages.

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use weir_format::{Batch, Id, Lane, Origin, VersionVector, encode_records};
use weir_sync::{
    AdminChange, BatchHash, BatchIdentity, BranchRule, Capabilities, Condition, Digest, ErrorCode,
    FRAME_HEADER_BYTES, Hello, Listing, ListingQuery, Message, NodeState, PeerState, Progress,
    Release, SyncError, Welcome, parse_frame_header,
};

use crate::support::*;

fn list_examples() -> Vec<Message> {
    let (origin, blob) = (Origin::from_random(5, Lane::Bulk), make_blob(1, 10));
    let vector: VersionVector = [(origin, 300)].into_iter().collect();
    let (records, error) = (
        encode_records([&blob]),
        SyncError::new(ErrorCode::QuotaExceeded, "cause"),
    );
    let condition = Condition {
        batch: Some(BatchIdentity {
            origin,
            sequence: 3,
            hash: BatchHash([9; 16]),
        }),
        durable: vec![blob.reference()],
        visible: vec![Id([1; 32])],
    };
    let (state, request_id) = (NodeState::Draining, 200);
    vec![
        Message::Hello(make_hello("leaf", Some("secret"))),
        Message::Welcome(Welcome {
            capabilities: Capabilities::SUPPORTED,
            name: "hub".to_owned(),
            state,
            is_lagging: true,
            release: Release::CURRENT,
        }),
        Message::Refused(error.clone()),
        Message::Progress(Progress {
            is_stalled: true,
            state,
            is_lagging: true,
            consumed_bytes: 9,
            durable_changes: vector.clone(),
        }),
        Message::Synchronize(PeerState {
            state,
            origins: [origin; 2],
            durable: vector.clone(),
            remembered: vector.clone(),
        }),
        Message::Subscribe {
            vector: vector.clone(),
        },
        Message::SubscribeOrigin { origin, after: 4 },
        Message::UnsubscribeOrigin { origin },
        Message::Batch(Batch {
            origin,
            sequence: 1,
            pushed_by: Some("agents".into()),
            body: records.clone(),
        }),
        Message::Push {
            request_id,
            require_visible: true,
            records: records.clone(),
        },
        Message::Acknowledged {
            request_id,
            hubs: ["a".to_owned(), "b".to_owned()],
        },
        Message::Rejected { request_id, error },
        Message::Confirm(vec![(1, condition), (2, Condition::default())]),
        Message::Confirmed(vec![1, 2]),
        Message::Pull { request_id },
        Message::Position {
            request_id,
            vector: vector.clone(),
        },
        Message::Fetch {
            request_id,
            references: vec![blob.reference()],
        },
        Message::Artifacts {
            request_id,
            searched_count: 1,
            records,
        },
        Message::Digest(Digest {
            vector_hash: 1,
            visible_hash: 2,
        }),
        Message::ListVisible { cursor: 7 },
        Message::VisibleList {
            next_cursor: 8,
            ids: vec![blob.id],
        },
        Message::Unsubscribe,
        Message::HubChanges(vec![AdminChange::AddHub {
            hub: make_address("hub"),
            generation: 1,
        }]),
        Message::List {
            request_id,
            query: ListingQuery::Heads {
                rules: vec![BranchRule {
                    pattern: "a*".to_owned(),
                    depth: 3,
                }],
                after: Some(blob.id),
            },
        },
        Message::Listing {
            request_id,
            listing: Listing {
                retired_heads: vec![Id([5; 32])],
                entries: vec![(blob.id, u32::MAX)],
                cursor: 4,
                last_id: None,
            },
        },
        Message::Pace {
            interval_milliseconds: 100,
        },
        Message::FetchBatches(vec![(origin, 3, 7)]),
        Message::Branch(weir_protocol::BranchMessage::Records(Vec::new())),
        Message::Ordering(Bytes::from_static(b"opaque")),
        Message::LostBatch {
            origin,
            sequence: 2,
        },
        Message::Ping { payload: u64::MAX },
        Message::Pong { payload: 0 },
        Message::ProbeLag,
        Message::LagPosition {
            vector: vector.clone(),
        },
        Message::RequestRecoveryTarget { request_id },
        Message::RecoveryTarget {
            request_id,
            vector: vector.clone(),
        },
        Message::BatchMismatch {
            origin,
            sequence: 2,
        },
        Message::FindAbsent {
            request_id,
            references: vec![blob.reference()],
        },
        Message::Absent {
            request_id,
            references: Vec::new(),
        },
        Message::RequestAdminRecords,
        Message::AdminRecords(vec![Bytes::from_static(b"signed")]),
        Message::FetchDeltas {
            request_id,
            fetch: weir_protocol::DeltaFetch {
                known: vec![blob.id],
                recent_prefixes: vec![7],
                target: weir_protocol::DeltaTarget::Files(vec![(
                    blob.reference(),
                    b"path".to_vec(),
                )]),
            },
        },
        Message::PatchedArtifacts {
            request_id,
            patches: vec![weir_protocol::ManifestPatch {
                id: blob.id,
                bases: vec![blob.id],
                length: 300,
                delta: Bytes::from_static(b"delta"),
            }],
            records: encode_records([&blob]),
        },
        Message::PlanCatchUp {
            request_id,
            vector: vector.clone(),
        },
        Message::CatchUpPlan {
            request_id,
            slices: vec![vector; 2],
            remaining_bytes: 1 << 41,
        },
        Message::Unresolvable {
            request_ids: vec![request_id],
            references: vec![blob.reference()],
        },
    ]
}

#[test]
fn every_message_round_trips_under_its_documented_tag() {
    for (tag, message) in list_examples().into_iter().enumerate() {
        let frame = message.encode();
        let body = frame.slice(FRAME_HEADER_BYTES..);
        assert_eq!(
            parse_frame_header(*frame.first_chunk().unwrap(), 1000),
            Ok(body.len())
        );
        assert_eq!(
            (usize::from(body[0]), Message::decode(&body)),
            (tag, Ok(message))
        );
    }
}

#[test]
fn another_version_and_an_oversized_frame_are_refused_by_name() {
    let error = Message::decode(&Bytes::from_static(b"\0weir\x01")).unwrap_err();
    assert!(
        error.code == ErrorCode::UnsupportedVersion
            && error.message.contains("version 1")
            && error.message.contains("install"),
        "{error}"
    );
    assert!(
        parse_frame_header([255; 4], 1000)
            .unwrap_err()
            .message
            .contains("frame size")
    );
}

#[test]
fn a_mutated_frame_is_refused_or_decodes_to_a_stable_message() {
    let (examples, mut random) = (list_examples(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    for index in 0..100_000 {
        let mut body = examples[index % examples.len()].encode()[FRAME_HEADER_BYTES..].to_vec();
        for _ in 0..random.random_range(1..4) {
            let offset = random.random_range(0..=body.len());
            match random.random_range(0..3) {
                0 => body.truncate(offset),
                1 => body.insert(offset, random.random()),
                _ => body
                    .get_mut(offset)
                    .into_iter()
                    .for_each(|byte| *byte = random.random()),
            }
        }
        if let Ok(message) = Message::decode(&body.into()) {
            assert_eq!(
                Message::decode(&message.encode().slice(FRAME_HEADER_BYTES..)),
                Ok(message)
            );
        }
    }
}

#[test]
fn a_handshake_of_a_later_release_decodes() {
    let capabilities = Capabilities(u64::MAX);
    for message in [
        Message::Hello(Hello {
            capabilities,
            ..make_hello("leaf", None)
        }),
        Message::Welcome(Welcome {
            capabilities,
            release: Release([0, 7, 1]),
            ..Welcome::default()
        }),
    ] {
        let body = [&message.encode()[FRAME_HEADER_BYTES..], b"a later field"].concat();
        assert_eq!(Message::decode(&body.into()), Ok(message));
    }
}

#[test]
fn every_listing_query_round_trips() {
    let ids = [Id([1; 32]), Id([2; 32])];
    let queries = [
        ListingQuery::Timeline {
            rules: Vec::new(),
            cursor: 9,
            should_wait: true,
            unchecked_heads: ids.to_vec(),
        },
        ListingQuery::Branch {
            branch: "task".to_owned(),
            unchecked_heads: ids.to_vec(),
        },
        ListingQuery::Ancestors {
            roots: vec![(ids[0], 3)],
            limit: 7,
        },
        ListingQuery::MergeBases(ids),
    ];
    for query in queries {
        let message = Message::List {
            request_id: 1,
            query,
        };
        assert_eq!(
            Message::decode(&message.encode().slice(FRAME_HEADER_BYTES..)),
            Ok(message)
        );
    }
}

#[test]
fn batches_whose_ids_have_the_same_sum_have_different_hashes() {
    let hash_ids = |first_bytes: [u8; 2]| {
        let records = first_bytes.map(|byte| {
            let mut record = make_blob(1, 10);
            record.id.0 = [0; 32];
            record.id.0[0] = byte;
            record
        });
        weir_sync::BatchHash::from_records(&records)
    };
    assert_ne!(hash_ids([1, 4]), hash_ids([2, 3]));
    assert_eq!(hash_ids([1, 4]), hash_ids([4, 1]));
}
