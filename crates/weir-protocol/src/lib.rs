//! The wire protocol of weir.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod admin;
mod branch;
mod codec;
mod delta_fetch;
mod error;
mod handshake;
mod listing;
mod manifest_patch;
mod message;
mod ordering;

pub use admin::{
    ADMIN_TOKEN_NAME, Access, AdminChange, AdminKey, HubAddress, Membership, Removal, Token,
    hash_token,
};
pub use branch::{
    BranchMessage, BranchRecord, BranchRequest, BranchResponse, BranchState, LandingConflict,
    LandingOutcome, LandingRequest, RefusalReason, TipPosition,
};
pub use codec::{FRAME_HEADER_BYTES, parse_frame_header, write_batch_header};
pub use delta_fetch::{DeltaFetch, DeltaTarget};
pub use error::{ErrorCode, SyncError};
pub use handshake::{Capabilities, Hello, PROTOCOL_VERSION, Welcome, explain_refusal};
pub use listing::{BranchRule, Listing, ListingQuery, find_depth};
pub use manifest_patch::ManifestPatch;
pub use message::{
    BatchHash, BatchIdentity, Condition, Digest, Message, NodeState, PeerState, Progress,
};
pub use ordering::OrderingMessage;
