//! A sample of each variant that 0.6.0 adds. Append new ones.

use std::time::Duration;

use weir_format::{Id, LandingNumber, LandingTerm};
use weir_protocol::{
    Access, AdminChange, BranchMessage, BranchRequest, BranchResponse, Capabilities, Hello,
    LandingKind, LandingRequest, Limits, LinkQuality, LockAction, LockOutcome, LockRequest,
    Message, OrderingMessage, Release, Token, Welcome, hash_token,
};

use crate::previous::{create_hello, create_welcome};

const RELEASE: Release = Release([0, 6, 0]);

pub(crate) fn list_messages() -> Vec<Message> {
    vec![
        Message::Hello(Hello {
            capabilities: Capabilities(3),
            release: RELEASE,
            ..create_hello()
        }),
        Message::Welcome(Welcome {
            capabilities: Capabilities(3),
            release: RELEASE,
            ..create_welcome()
        }),
        create_request(BranchRequest::Land(LandingRequest {
            source: Id([1; 32]),
            branch: "main".into(),
            message: None,
            limits: Default::default(),
            requested_by: None,
            kind: LandingKind::Cancellation,
        })),
        create_request(BranchRequest::Lock(LockRequest {
            owner: 1,
            action: LockAction::AllocateNumber,
            branches: Vec::new(),
        })),
        Message::Branch(BranchMessage::Response {
            request_id: 1,
            response: BranchResponse::Lock(LockOutcome::Numbered(LandingNumber {
                term: LandingTerm { epoch: 1, term: 2 },
                sequence: 3,
            })),
        }),
        create_request(BranchRequest::Land(LandingRequest {
            source: Id([1; 32]),
            branch: "main".into(),
            message: None,
            limits: Default::default(),
            requested_by: None,
            kind: LandingKind::ForkQuery,
        })),
    ]
    .into_iter()
    .chain(crate::controls::list_messages())
    .chain([create_request(BranchRequest::Land(LandingRequest {
        source: Id([1; 32]),
        branch: "main".into(),
        message: None,
        limits: create_limits(),
        requested_by: Some("ci/7".into()),
        kind: LandingKind::Explicit,
    }))])
    .chain([Message::AttributedArtifacts {
        request_id: 1,
        searched_count: 2,
        pushers: vec![(Id([1; 32]), "ci/7".into())],
        records: bytes::Bytes::from_static(b"records"),
    }])
    .collect()
}

fn create_limits() -> Limits {
    Limits::new(vec!["a/*".into()], vec!["docs".into()]).unwrap()
}

fn create_request(request: BranchRequest) -> Message {
    Message::Branch(BranchMessage::Request {
        request_id: 1,
        request,
    })
}

pub(crate) fn list_ordering_messages() -> Vec<OrderingMessage> {
    let send_time = Duration::from_nanos(5);
    vec![
        OrderingMessage::LinkProbe {
            send_time,
            needs_report: true,
        },
        OrderingMessage::LinkAnswer {
            send_time,
            quality: None,
        },
        OrderingMessage::LinkAnswer {
            send_time,
            quality: Some(LinkQuality {
                reached_count: 2,
                round_trip: Duration::from_nanos(3),
            }),
        },
    ]
}

pub(crate) fn list_admin_changes() -> Vec<AdminChange> {
    vec![
        AdminChange::Finalize { release: RELEASE },
        AdminChange::AddToken(Token {
            limits: create_limits(),
            ..Token::new("agent", hash_token("agent"), Access::Write)
        }),
        AdminChange::AddToken(Token {
            issuer_key: Some(hash_token("key")),
            ..Token::new("ci", hash_token("ci"), Access::Read)
        }),
        AdminChange::RevokeIssuedName {
            issuer_hash: hash_token("ci"),
            name: "ci/7".into(),
        },
    ]
}
