//! Snapshot and checkout of a weir working tree.
