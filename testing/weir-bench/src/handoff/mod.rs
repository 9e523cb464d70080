//! The handoff benchmark: agents on real leaves commit, push and check out each other's work through the CLI.
//!
//! Each machine prepares a [`fleet`] of leaves and [`run`]s its share of the load. An agent passes the id of its
//! push to the load generator of a random machine, which answers when one of its agents has the checkout. Both ends
//! of a sample are on the sender's clock.

mod agent;
mod expectation;
pub(crate) mod fleet;
pub(crate) mod peer;
mod pool;
mod propagation;
pub(crate) mod report;
pub(crate) mod run;
