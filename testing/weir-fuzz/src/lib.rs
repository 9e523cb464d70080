//! Properties and seed inputs of weir's parsers. The libFuzzer targets in fuzz/ and this crate's seeded mutation
//! test run the same checks.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod consensus;
mod format;
mod git;
mod ledger;
mod merge;
mod wire;

/// A parser under test.
pub struct Target {
    /// The name of the libFuzzer target.
    pub name: &'static str,
    /// Returns whether the parser accepts the input. Panics if a property does not hold.
    pub check: fn(&[u8]) -> bool,
    /// Returns valid inputs to mutate.
    pub create_seeds: fn() -> Vec<Vec<u8>>,
}

/// Manifests and chunk lists.
pub const MANIFEST: Target = Target {
    name: "manifest",
    check: format::check_manifest,
    create_seeds: format::create_manifest_seeds,
};
/// Concatenated records.
pub const RECORD: Target = Target {
    name: "record",
    check: format::check_records,
    create_seeds: format::create_record_seeds,
};
/// Blob deltas.
pub const DELTA: Target = Target {
    name: "delta",
    check: format::check_delta,
    create_seeds: format::create_delta_seeds,
};
/// Frame bodies of the wire protocol.
pub const WIRE: Target = Target {
    name: "wire",
    check: wire::check_message,
    create_seeds: wire::create_message_seeds,
};
/// Payloads of consensus messages.
pub const CONSENSUS: Target = Target {
    name: "consensus",
    check: consensus::check_message,
    create_seeds: consensus::create_message_seeds,
};
/// The file of the tip log.
pub const TIP_LOG: Target = Target {
    name: "tip-log",
    check: consensus::check_log,
    create_seeds: consensus::create_log_seeds,
};
/// The header extension in which a merge records its edits.
pub const MERGE_RECORD: Target = Target {
    name: "merge-record",
    check: merge::check_merge_record,
    create_seeds: merge::create_merge_record_seeds,
};
/// `.gitattributes` files.
pub const ATTRIBUTES: Target = Target {
    name: "attributes",
    check: merge::check_attributes,
    create_seeds: merge::create_attribute_seeds,
};
/// Ledger pages, with their tags and check results.
pub const LEDGER: Target = Target {
    name: "ledger",
    check: ledger::check_page,
    create_seeds: ledger::create_page_seeds,
};
/// The requests of git clients.
pub const GIT_REQUEST: Target = Target {
    name: "git-request",
    check: git::check_request,
    create_seeds: git::create_request_seeds,
};
/// Every target.
pub const TARGETS: [Target; 10] = [
    MANIFEST,
    RECORD,
    DELTA,
    WIRE,
    CONSENSUS,
    TIP_LOG,
    MERGE_RECORD,
    ATTRIBUTES,
    GIT_REQUEST,
    LEDGER,
];
