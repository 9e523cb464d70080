//! Walks over the history graph.

mod ancestor_set;
mod ancestry;
mod closed_heads;
mod copies;
mod known_bases;
mod log;
mod mainline;
mod mainline_marks;
mod spans;
mod tags;
mod walk_trace;

pub use self::ancestor_set::AncestorSet;
pub(crate) use self::ancestry::Ancestry;
pub use self::closed_heads::{DELETED_REF_VALUE, MAX_COMPARED_CLOSED_HEAD_COUNT, REF_EXTENSION};
pub use self::copies::{CopyIndex, CopyKey, CopyMatcher};
pub use self::known_bases::KnownMergeBases;
pub use self::log::{Log, LogFilter};
pub(crate) use self::spans::SpanCache;
