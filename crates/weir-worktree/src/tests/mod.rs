//! Tests that need the fault injection points inside this crate.

pub mod faults;
