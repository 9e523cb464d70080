//! The ledgers of tags and check results, as of one commit of the tip log (journal/design/ledgers.md).

mod cancellation;
mod inclusion;
mod lock;
mod page;
mod passed_tip;
mod queue;
mod tag_names;

use std::collections::BTreeMap;

use weir_format::codec::Reader;
use weir_format::{Id, LedgerHead};
use weir_protocol::{CheckResult, Tag};
use weir_store::{Store, StoreError};

pub(crate) use self::inclusion::Inclusion;
use self::lock::BranchLock;
pub use self::page::LedgerTask;
pub(crate) use self::page::PageOutput;
pub(crate) use self::passed_tip::PassedTipSearch;
pub(crate) use self::queue::LedgerQueue;

/// The committed head of each ledger, or `None` for an empty one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LedgerHeads {
    /// The head of the tags.
    pub tags: Option<LedgerHead>,
    /// The head of the check results.
    pub checks: Option<LedgerHead>,
}

impl LedgerHeads {
    /// Returns the tag `name`.
    pub fn find_tag(&self, store: &Store, name: &str) -> Result<Option<Tag>, StoreError> {
        let Some(head) = self.tags else {
            return Ok(None);
        };
        match store.find_ledger_values(head, name.as_bytes())?.first() {
            Some(value) => Ok(Some(Tag::read_from(&mut Reader::new(value))?)),
            None => Ok(None),
        }
    }

    /// Returns all tags, sorted by name.
    pub fn list_tags(&self, store: &Store) -> Result<Vec<Tag>, StoreError> {
        let mut tags = Vec::new();
        let mut next_head = self.tags;
        while let Some(head) = next_head {
            let page = store.read_ledger_page(head.id)?;
            for (_, value) in page.entries() {
                tags.push(Tag::read_from(&mut Reader::new(value))?);
            }
            next_head = page.get_previous();
        }
        tags.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Ok(tags)
    }

    /// Returns the latest result of each check on the manifest `id`, sorted by name.
    pub fn list_check_results(
        &self,
        store: &Store,
        id: Id,
    ) -> Result<Vec<CheckResult>, StoreError> {
        Ok(select_latest_results(&self.read_check_history(store, id)?))
    }

    /// Returns the manifest and the result in each entry of the page `id` of check results, or `None` for another entry.
    pub fn read_check_page(
        store: &Store,
        id: Id,
    ) -> Result<Vec<Option<(Id, CheckResult)>>, StoreError> {
        let read_entry = |(key, value): (&[u8], &[u8])| match key.try_into() {
            Ok(id) => Ok(Some((
                Id(id),
                CheckResult::read_from(&mut Reader::new(value))?,
            ))),
            Err(_) => Ok(None),
        };
        store
            .read_ledger_page(id)?
            .entries()
            .map(read_entry)
            .collect()
    }

    /// Returns whether a git push may have written the open head `id` without recording it in the lock of its branch. The
    /// next owner of that lock does not wait for such a head.
    pub fn is_head_unrecorded(&self, store: &Store, id: Id) -> Result<bool, StoreError> {
        let (Some(ledger), Some(info)) = (self.checks, store.get_manifest_info(id)?) else {
            return Ok(false);
        };
        let key = BranchLock::compute_key(&info.branch);
        let Some(value) = store.find_last_ledger_value(ledger, &key)? else {
            return Ok(false);
        };
        let lock = BranchLock::decode(&value)?;
        Ok(lock.is_head_unrecorded(id, info.time_microseconds) && store.is_head(id)?)
    }

    /// Returns whether the cancellation of the commit `id` has committed.
    pub(crate) fn is_cancelled(&self, store: &Store, id: Id) -> Result<bool, StoreError> {
        let Some(head) = self.checks else {
            return Ok(false);
        };
        Ok(store
            .find_last_ledger_value(head, &cancellation::compute_key(id))?
            .is_some())
    }

    /// Returns the last landing into `main` that was to include `head`. It may not have committed.
    pub(crate) fn find_inclusion(
        &self,
        store: &Store,
        head: Id,
    ) -> Result<Option<Inclusion>, StoreError> {
        let Some(ledger) = self.checks else {
            return Ok(None);
        };
        let value = store.find_last_ledger_value(ledger, &Inclusion::compute_key(head))?;
        Ok(value
            .map(|value| Inclusion::decode(head, &value))
            .transpose()?)
    }

    /// Returns every result on the manifest `id`, oldest first.
    fn read_check_history(&self, store: &Store, id: Id) -> Result<Vec<CheckResult>, StoreError> {
        let mut results = Vec::new();
        if let Some(head) = self.checks {
            for value in store.find_ledger_values(head, &id.0)? {
                results.push(CheckResult::read_from(&mut Reader::new(&value))?);
            }
        }
        Ok(results)
    }
}

fn select_latest_results(history: &[CheckResult]) -> Vec<CheckResult> {
    let mut results = BTreeMap::new();
    for result in history {
        results.insert(&result.name, result);
    }
    results.into_values().cloned().collect()
}
