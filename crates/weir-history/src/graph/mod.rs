//! Walks over the history graph.

mod ancestry;
mod known_bases;
mod log;
mod mainline;

pub(crate) use self::ancestry::Ancestry;
pub use self::known_bases::KnownMergeBases;
pub use self::log::{Log, LogFilter};
