//! A sample of each variant that 0.6.0 adds. Append new ones.

use std::time::Duration;

use weir_format::{Id, LandingNumber, LandingTerm};
use weir_protocol::{
    AdminChange, BranchMessage, BranchRequest, BranchResponse, Capabilities, Hello, LandingKind,
    LandingRequest, LinkQuality, LockAction, LockOutcome, LockRequest, Message, OrderingMessage,
    Release, Welcome,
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
            requested_by: None,
            kind: LandingKind::ForkQuery,
        })),
    ]
    .into_iter()
    .chain(crate::controls::list_messages())
    .collect()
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
    vec![AdminChange::Finalize { release: RELEASE }]
}
