//! Tests of import and export against stock git.

mod bad_streams;
mod real_merges;
mod repositories;
mod round_trip;
mod support;
