//! An open leaf.

/// An open leaf and the working tree that a command runs in.
pub struct Session;
