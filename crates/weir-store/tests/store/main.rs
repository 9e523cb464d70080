//! Tests of the store through its public interface.

mod crash;
mod damage;
mod deltas;
mod io_errors;
mod mapped_runs;
mod model;
mod queries;
mod scope;
mod support;
