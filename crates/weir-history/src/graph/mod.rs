//! Walks over the history graph.

mod ancestry;
mod log;
mod mainline;

pub(crate) use self::ancestry::Ancestry;
pub use self::log::Log;
