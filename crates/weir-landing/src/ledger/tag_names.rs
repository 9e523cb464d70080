//! The names of the committed tags. The store finds a tag by the hash of its name, and so not by a prefix.

use std::collections::BTreeSet;

use weir_format::LedgerHead;
use weir_store::{Store, StoreError};

/// Lasts for one leadership, in which the ledger only grows.
#[derive(Default)]
pub(super) struct TagNames {
    head: Option<LedgerHead>,
    names: BTreeSet<String>,
}

impl TagNames {
    /// Reads the pages up to the committed `head` that earlier calls have not read.
    pub(super) fn load_names(
        &mut self,
        store: &Store,
        head: Option<LedgerHead>,
    ) -> Result<&BTreeSet<String>, StoreError> {
        let mut next_head = head;
        while let Some(page_head) = next_head.filter(|_| next_head != self.head) {
            let page = store.read_ledger_page(page_head.id)?;
            let names = page.entries().map(|(key, _)| String::from_utf8_lossy(key));
            self.names.extend(names.map(String::from));
            next_head = page.get_previous();
        }
        self.head = head;
        Ok(&self.names)
    }
}

/// Returns whether `name` is a directory of one of `names`, or the reverse.
pub(super) fn has_prefix_conflict(name: &str, names: &BTreeSet<String>) -> bool {
    let mut ends = name.match_indices('/').map(|(end, _)| end);
    // `0` follows `/`.
    let mut descendants = names.range(format!("{name}/")..format!("{name}0"));
    ends.any(|end| names.contains(&name[..end])) || descendants.next().is_some()
}
