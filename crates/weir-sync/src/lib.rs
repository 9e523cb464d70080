//! The wire protocol and the replication state machines of weir. docs/protocol.md describes both.
//!
//! [`Hub`] and [`Leaf`] implement [`StateMachine`]: they take [`Input`]s and return [`Action`]s, so the same code
//! runs on real sockets and in the simulator.

mod admin;
mod driver;
mod error;
mod hub;
mod inbound;
mod job;
mod leaf;
mod options;
mod replica;
mod status;
mod wire;

pub use admin::{
    Access, AdminChange, AdminKey, DRAINING_GENERATION, HubAddress, Membership, REVOKED_GENERATION,
    Token, hash_token,
};
pub use driver::{
    Action, ConnectionId, Endpoint, Input, LogLevel, Request, Response, StateMachine, Time,
};
pub use error::{ErrorCode, SyncError};
pub use hub::Hub;
pub use inbound::{Inbound, ParsedFrame};
pub use job::{Job, JobOutput};
pub use leaf::{Leaf, load_membership};
pub use options::{HubOptions, LeafOptions, Scope, Tuning};
pub use status::{Counters, FetchAttempts, PeerStatus, SharedState, Status};
pub use wire::{
    BranchRule, Condition, Digest, FRAME_HEADER_BYTES, Hello, Listing, ListingQuery, Message,
    NodeState, PROTOCOL_VERSION, PeerState, Progress, parse_frame_header,
};
