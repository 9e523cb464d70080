//! Tests of import and export against stock git.

mod bad_streams;
mod blame;
mod exported_refs;
mod incomplete_sources;
mod increments;
mod landed_branches;
mod lfs;
mod real_merges;
mod repositories;
mod round_trip;
mod submodules;
mod support;
