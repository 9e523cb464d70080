//! Directed tests of the protocol. They run in virtual time, so the durations that they assert do not depend on
//! the machine. The crate weir-sim tests the same state machines under random faults.

mod administration;
mod backpressure;
mod bootstrap;
mod bulk;
mod codec;
mod confinement;
mod failover;
mod grouped_batches;
mod healing;
mod identities;
mod known_issues;
mod landing;
mod leaf_damage;
mod ledger_pages;
mod limits;
mod lost_batches;
mod measurements;
mod overload;
mod pushers;
mod rebuild;
mod recovery;
mod refusal;
mod replication;
mod revocations;
mod scope;
mod scoped_fetches;
mod support;
