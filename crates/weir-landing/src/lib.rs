//! The queue that merges landings into protected branches.
