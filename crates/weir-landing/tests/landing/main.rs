//! The landing queue on a real store, with a host whose jobs, flushes and commits each test controls.

mod closing;
mod first_tip;
mod outcomes;
mod pipeline;
mod support;
