//! Walks over the history graph.

mod ancestry;
mod log;

pub(crate) use self::ancestry::Ancestry;
pub use self::log::Log;
