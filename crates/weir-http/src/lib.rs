//! The HTTP API of a weir hub.
