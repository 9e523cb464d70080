//! The rules of a scoped leaf, as its store's metadata holds them.

use weir_format::FormatError;
use weir_store::{Store, StoreError};

use crate::Scope;

pub(crate) const METADATA_KEY: &str = "scope";

/// Returns the clone's rule and then each widening, or `None` for a full replica.
pub fn read_scope_rules(store: &Store) -> Result<Option<Vec<Scope>>, StoreError> {
    let Some(value) = store.get_metadata(METADATA_KEY) else {
        return Ok(None);
    };
    let mut rules: Vec<Scope> = serde_json::from_slice(&value)
        .map_err(|error| FormatError::malformed("scope metadata", error))?;
    // A failed widening leaves an empty rule, which as a request would mean every branch.
    rules.retain(|rule| !rule.branches.is_empty() || !rule.revisions.is_empty());
    Ok(Some(rules))
}
