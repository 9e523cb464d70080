//! Trees, diffs, merges and history queries over weir manifests.
//!
//! [`History`] reads through a [`Repository`] and caches parsed manifests. Whatever creates artifacts sends them
//! to a [`RecordSink`]. Every method blocks and may be called from many threads.
//!
//! ```
//! use weir_format::{FileState, ManifestHeader, Mode};
//! use weir_history::{Change, MemoryRepository, RecordSink};
//!
//! let (repository, history) = MemoryRepository::create_with_history();
//! let content = history.write_content("hello\n".into(), None, &*repository)?;
//! let file = FileState { mode: Mode::File, content };
//! let change = Change { path: b"README".to_vec(), old: None, new: Some(file) };
//! let header = ManifestHeader { branch: "main".to_owned(), ..ManifestHeader::default() };
//! let manifest = history.build_manifest(header, None, [change.to_entry()])?;
//! repository.write_manifest(&manifest)?;
//! assert_eq!(history.diff(None, Some(manifest.id()))?, [change]);
//! # Ok::<(), weir_history::HistoryError>(())
//! ```

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod baseline;
mod blame;
mod changed_paths;
mod content;
mod credentials;
mod error;
mod graph;
mod grouper;
mod history;
mod lines;
mod local_blobs;
mod memory;
mod merge;
mod patch;
mod repository;
mod splitter;
mod store;
mod submodule_alias;
mod text;
mod tree;
mod weighted_cache;

pub use baseline::{ATTRIBUTES_EXTENSION, MERGED_POINTERS_VALUE};
pub use blame::BlamedLine;
pub use changed_paths::ChangedPathCache;
pub use content::{ContentChunks, hash_file};
pub use credentials::{
    CredentialCheckingReader, CredentialScanner, Credentials, check_header_credentials,
    check_scanned_credentials, check_text_credentials, find_credential,
};
pub use error::{HistoryError, Result};
pub use graph::{
    AncestorSet, CopyIndex, CopyKey, CopyMatcher, DELETED_REF_VALUE, KnownMergeBases, Log,
    LogFilter, MAX_COMPARED_CLOSED_HEAD_COUNT, REF_EXTENSION,
};
pub use grouper::RecordGrouper;
pub use history::History;
pub use memory::MemoryRepository;
pub use merge::{
    Conflict, ConflictKind, GitAttributes, Merge, MergeCache, MergeRequest, PathMerge,
    PathMergeRequest, PickDirection, RESTORED_EXTENSION, Rename, RevertConflict, SubmoduleCache,
    Submodules, TreeMerge, UndoneQuery, encode_submodules, find_submodules, is_git_id, is_occupied,
};
pub use patch::{count_changed_lines, get_git_mode, quote_path, write_patch};
pub use repository::{GraphNode, RecordSink, Repository};
pub use splitter::FileSplitter;
pub use store::StoreSink;
pub use submodule_alias::{
    SHA1_ID_LENGTH, SHA256_ID_LENGTH, convert_submodule_id, is_submodule_alias,
};
pub use text::is_conflict_marker;
pub use tree::{Change, Layer, Tree};
