//! The replicated log that orders the tips of protected branches.
