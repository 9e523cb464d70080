//! Tests of trees, history queries and merges, against naive models and against stock git.

mod ancestry;
mod content;
mod git_merge;
mod mainline;
mod merge;
mod patch;
mod storm;
mod support;
mod tree;
