//! The artifact log, index and closure gate of a weir node.

pub mod disk;
pub mod gate;
