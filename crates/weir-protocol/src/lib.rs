//! The wire protocol of weir.

mod admin;
mod branch;
mod codec;
mod error;
mod listing;
mod message;

pub use admin::{
    Access, AdminChange, AdminKey, DRAINING_GENERATION, HubAddress, Membership, REVOKED_GENERATION,
    Token, hash_token,
};
pub use branch::{
    BranchMessage, BranchRecord, BranchRequest, BranchResponse, BranchState, LandingConflict,
    LandingOutcome, LandingRequest, RefusalReason, TipPosition,
};
pub use codec::{FRAME_HEADER_BYTES, parse_frame_header, write_batch_header};
pub use error::{ErrorCode, SyncError};
pub use listing::{BranchRule, Listing, ListingQuery, find_depth};
pub use message::{
    Condition, Digest, Hello, Message, NodeState, PROTOCOL_VERSION, PeerState, Progress,
};
