//! A deterministic simulator of a weir cluster.
