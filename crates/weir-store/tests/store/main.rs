//! Tests of the store through its public interface.

mod bad_pages;
mod cold_reads;
mod crash;
mod damage;
mod deltas;
mod detection;
mod end_marker;
mod fetched;
mod io_errors;
mod mapped_runs;
mod model;
mod mutation;
mod outlines;
mod own_writes;
mod queries;
mod scope;
mod scrub_rate;
mod support;
mod upgrade;
