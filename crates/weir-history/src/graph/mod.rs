//! Walks over the history graph.

mod log;

pub use self::log::Log;
