//! A sample of each variant that 0.7.0 adds. Append new ones.

use weir_format::Id;
use weir_protocol::{
    BranchMessage, BranchRequest, BranchResponse, Fence, LandingKind, LandingRequest, Limits,
    LockAction, LockOutcome, LockRequest, Message,
};

fn create_landing(branch_globs: &[&str]) -> BranchRequest {
    let branch_globs = Vec::from_iter(branch_globs.iter().map(|&glob| glob.to_owned()));
    BranchRequest::Land(LandingRequest {
        source: Id([1; 32]),
        branch: "main".into(),
        message: None,
        requested_by: None,
        kind: LandingKind::Explicit,
        limits: Limits::new(branch_globs, Vec::new()).unwrap(),
    })
}

pub(crate) fn list_messages() -> Vec<Message> {
    vec![
        Message::FindOptionalMergeBases {
            request_id: 1,
            heads: [Id([1; 32]), Id([2; 32])],
        },
        Message::QueryRefused { request_id: 1 },
        Message::CancelQuery { request_id: 1 },
        Message::Busy,
        Message::Branch(BranchMessage::Request {
            request_id: 1,
            request: BranchRequest::Lock(LockRequest {
                owner: 1,
                action: LockAction::ReserveTime(2),
                branches: Vec::new(),
            }),
        }),
        Message::Branch(BranchMessage::Response {
            request_id: 1,
            response: BranchResponse::Lock(LockOutcome::Reserved(Some(2))),
        }),
        Message::List {
            request_id: 1,
            query: weir_protocol::ListingQuery::NearestTag {
                id: Id([1; 32]),
                tag_page: Id([2; 32]),
            },
        },
        Message::Branch(BranchMessage::Request {
            request_id: 1,
            request: BranchRequest::Fenced(Fence::default(), create_landing(&[]).into()),
        }),
        Message::Branch(BranchMessage::Request {
            request_id: 1,
            request: BranchRequest::Fenced(Fence::default(), create_landing(&["task/*"]).into()),
        }),
        Message::Branch(BranchMessage::MissingLedgers(Vec::new())),
    ]
}

pub(crate) fn list_ordering_messages() -> Vec<weir_protocol::OrderingMessage> {
    vec![weir_protocol::OrderingMessage::QueryBranchVector {
        nonce: 1,
        branches: vec!["v1".to_owned()],
    }]
}
