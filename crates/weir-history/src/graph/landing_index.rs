//! The entry point of a hub's merge-base queries.

use weir_format::Id;

use crate::{History, Result};

/// It has no state: the store holds the index.
#[derive(Default)]
pub struct LandingIndex;

impl LandingIndex {
    /// Returns what [`History::find_merge_bases`] returns.
    pub fn find_merge_bases(&self, history: &History, left: Id, right: Id) -> Result<Vec<Id>> {
        history.find_merge_bases(left, right)
    }
}
