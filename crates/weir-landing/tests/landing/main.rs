//! The landing queue on a real store, with a host whose jobs, flushes and commits each test controls.

mod ancestry;
mod closing;
mod controls;
mod finalized;
mod first_tip;
mod hidden_reverts;
mod ledgers;
mod outcomes;
mod pipeline;
mod policy;
mod support;
