//! The wire protocol and replication state machines of weir.
