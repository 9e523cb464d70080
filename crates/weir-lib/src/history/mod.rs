//! Resolving revisions, and getting the history that a scoped leaf lacks.

pub(crate) mod fetch;
pub(crate) mod head_selection;
pub(crate) mod hub_queries;
pub(crate) mod import_matches;
pub(crate) mod published_heads;
pub(crate) mod revision;
