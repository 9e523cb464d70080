//! The wire protocol of weir.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod admin;
mod branch;
mod branch_lock;
mod branch_request;
mod capabilities;
mod check;
mod codec;
mod controls;
mod deferred_landing;
mod delta_fetch;
mod downgrade;
mod error;
mod handshake;
mod listing;
mod manifest_patch;
mod message;
mod ordering;
mod policy;
mod release;
mod tag;

pub use admin::{
    ADMIN_TOKEN_NAME, Access, Action, AdminChange, AdminKey, HubAddress, ISSUER_SEPARATOR, Issuer,
    LFS_BRANCH_PREFIX, Limits, Membership, Removal, TOKEN_FLUSH_TIMEOUT, Token, hash_issued_name,
    hash_token, validate_issued_name, validate_token_name,
};
pub use branch::{
    BranchRecord, BranchState, LandingConflict, LandingKind, LandingOutcome, LandingRequest,
    RefusalReason, TipPosition, read_branch_records, write_branch_records,
};
pub use branch_lock::{
    LOCK_LEASE_SECONDS, LockAction, LockOutcome, LockRequest, MAX_LOCK_BRANCH_COUNT,
};
pub use branch_request::{BranchMessage, BranchRequest, BranchResponse, Fence};
pub use capabilities::{Capabilities, EncodedMessage};
pub use check::{CheckResult, CheckState};
pub use codec::{FRAME_HEADER_BYTES, parse_frame_header, write_batch_header};
pub use controls::{Companion, Controls, PASSED_SUFFIX, PauseRequest};
pub use deferred_landing::DeferredLandingMessage;
pub use delta_fetch::{DeltaFetch, DeltaTarget};
pub use error::{ErrorCode, SyncError};
pub use handshake::{Hello, PROTOCOL_VERSION, Welcome};
pub use listing::{BranchRule, Listing, ListingQuery, find_depth};
pub use manifest_patch::ManifestPatch;
pub use message::{
    BatchHash, BatchIdentity, Condition, Digest, Message, NodeState, PeerState, Progress,
};
pub use ordering::{LinkQuality, OrderingMessage};
pub use policy::Policy;
pub use release::Release;
pub use tag::{Tag, TagOutcome, is_remote_branch_name, split_tag_requests};
