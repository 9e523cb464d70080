//! The replication state machines of weir, which docs/internals/protocol.md describes.
//!
//! [`Hub`] and [`Leaf`] implement [`StateMachine`]: they take [`Input`]s and return [`Action`]s, so the same code
//! runs on real sockets and in the simulator.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod ancestry_query;
mod authorization;
mod driver;
mod hub;
mod identity;
mod inbound;
mod job;
mod leaf;
mod missing_ledgers;
mod options;
mod replica;
mod replication;
mod scope_metadata;
mod status;
mod tips;
mod token_activity;
mod transfer;

pub use authorization::{authorize_manifest, find_refused_manifest, log_refusal};
pub use driver::{
    Action, ConnectionId, DeferredLandingEvent, Endpoint, Input, LogLevel, Request, Response,
    StateMachine, StopCause, Time,
};
pub use hub::Hub;
pub use identity::{Identity, IdentityStatus};
pub use inbound::{Inbound, ParsedFrame};
pub use job::{Job, JobClass, JobKind, JobOutput};
pub use leaf::{
    EpochBoundary, Leaf, SandboxCommit, list_inherited_commits, list_sandbox_commits,
    list_unresolvable_commits, list_written_identities, load_membership,
};
pub use missing_ledgers::require_complete_ledger;
pub use options::{HubOptions, LeafOptions, Scope, Tuning};
pub use scope_metadata::read_scope_rules;
pub use status::{Counters, FetchAttempts, PeerStatus, SharedState, Status};
pub use tips::{
    find_tag, is_landing_head, list_branch_records, list_check_results, list_shown_records,
    list_stored_tags, list_tags, read_branch_record, read_controls, read_hidden_tags_record,
    read_ledger_head, read_passed_tip,
};
pub use token_activity::{TokenActivity, select_busiest_tokens};
pub use transfer::{TransferMeter, TransferProgress};
pub use weir_landing::{LedgerHeads, is_abandoned, select_landed_manifests};
pub use weir_protocol::{
    Access, AdminChange, AdminKey, BatchHash, BatchIdentity, BranchRule, Capabilities, Condition,
    Digest, ErrorCode, FRAME_HEADER_BYTES, Hello, HubAddress, Listing, ListingQuery, Membership,
    Message, NodeState, PROTOCOL_VERSION, PeerState, Progress, Release, Removal, SyncError, Token,
    Welcome, hash_token, parse_frame_header,
};
