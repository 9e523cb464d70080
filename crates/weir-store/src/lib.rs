//! The artifact log, index and closure gate of a weir node. docs/internals/storage.md describes the design and the files.
//!
//! A [`Store`] reads from any thread. The one [`StoreWriter`] stages [`VerifiedRecords`] in memory, and hands out
//! the jobs that do its I/O. The crate has no clock or randomness of its own, starts threads only for large
//! inputs, and reaches files only through [`disk::Disk`], so the simulator runs it unchanged.
//!
//! ```
//! use std::sync::Arc;
//! use weir_format::{Kind, Origin, Record};
//! use weir_store::{Arrival, StoreOptions, StoreWriter, disk::MemoryDisk};
//!
//! let (mut writer, _) = StoreWriter::open(Arc::new(MemoryDisk::new(0)), StoreOptions::for_leaf())?;
//! let record = Record::from_content(Kind::Blob, "hello")?;
//! let verified = writer.store().verify_records(&[record.clone()])?;
//! writer.append(Origin::LOCAL, 0, verified, Arrival::default())?;
//! assert_eq!(writer.flush()?.artifacts, [record.reference()]);
//! assert_eq!(writer.store().read_blob(record.id)?.unwrap(), "hello");
//! # Ok::<(), weir_store::StoreError>(())
//! ```

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

pub mod disk;
pub mod gate;

mod base_cache;
mod chain;
mod checkpoint;
mod damage_report;
mod error;
mod format_file;
mod index;
mod log;
mod mainline;
mod options;
mod schema;
mod set_hash;
mod store;
mod types;
mod verify;
mod verify_log;
mod writer;

pub use checkpoint::ProbeOutcome;
pub use disk::Priority;
pub use disk::read_policy::{count_blocking_reads, try_without_waiting};
pub use error::StoreError;
pub use format_file::{INCOMPLETE_RESTORE_NAME, check_restore_finished, require_store};
pub use gate::Arrival;
pub use log::{
    END_MARKER_NAME, FlushJob, FlushResult, FlushWitness, FrameCopy, IntactFrames,
    read_unless_damaged,
};
pub use mainline::{Mainline, MainlinePosition};
pub use options::StoreOptions;
pub use store::Store;
pub use types::{
    Head, HeadQuery, LogPosition, ManifestInfo, Presence, Published, RecoveryReport, ScopeRecord,
    StoreStatus,
};
pub use verify::{
    BlobSubscription, FetchedBlob, SubscriptionOptions, UnresolvedEntries, UnverifiedRecords,
    VerifiedRecords,
};
pub use verify_log::{VerifyReport, verify_log};
pub use writer::{BackgroundJob, DurableFrame, JobResult, StoreWriter, request_scrub_pass};
