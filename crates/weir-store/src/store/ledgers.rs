//! Queries of ledgers.
//!
//! The index lists every stored page, including those that a deposed leader wrote and never committed. So each query
//! names a head, and reads only the pages of that head's chain.

use bytes::Bytes;
use weir_format::{Artifact, Id, Kind, Ledger, LedgerHead, LedgerPage, Reference};

use super::Store;
use crate::StoreError;
use crate::index::{END_KEY, Key, Table, Value};
use crate::schema::{concatenate_key, make_reference_key};

/// A key with this first byte continues with a ledger, a page number and a page id. Its value is the previous page's id.
const PAGE_KEY_TAG: u8 = 0;
/// A key with this first byte continues with a ledger, the hash of an entry's key, and a page number.
const ENTRY_KEY_TAG: u8 = 1;

impl Store {
    /// Returns whether a manifest, chunk list or ledger page is durable, with all that it references.
    pub fn has_closure(&self, reference: Reference) -> Result<bool, StoreError> {
        self.contains_key(Table::Complete, &make_reference_key(reference))
    }

    /// Returns the values of `key` in the ledger that ends at `head`, oldest first. It reads only their pages.
    pub fn find_ledger_values(
        &self,
        head: LedgerHead,
        key: &[u8],
    ) -> Result<Vec<Bytes>, StoreError> {
        let mut values = Vec::new();
        for page_number in self.list_key_pages(head, key)? {
            values.extend(self.read_page_values(head, page_number, key)?);
        }
        Ok(values)
    }

    /// Returns the last of [`Store::find_ledger_values`], without reading the pages of the others.
    pub fn find_last_ledger_value(
        &self,
        head: LedgerHead,
        key: &[u8],
    ) -> Result<Option<Bytes>, StoreError> {
        for page_number in self.list_key_pages(head, key)?.into_iter().rev() {
            if let Some(value) = self.read_page_values(head, page_number, key)?.pop() {
                return Ok(Some(value));
            }
        }
        Ok(None)
    }

    /// Returns the numbers of the pages that may have `key`, in ascending order.
    fn list_key_pages(&self, head: LedgerHead, key: &[u8]) -> Result<Vec<u64>, StoreError> {
        self.require_ledger(head)?;
        self.scan_ledger_keys(&make_entry_prefix(head.ledger, key), |suffix, _| {
            Some(u64::from_be_bytes(suffix.try_into().ok()?))
        })
    }

    fn read_page_values(
        &self,
        head: LedgerHead,
        page_number: u64,
        key: &[u8],
    ) -> Result<Vec<Bytes>, StoreError> {
        let Some(id) = self.find_ledger_page_id(head, page_number)? else {
            return Ok(Vec::new());
        };
        let page = self.read_ledger_page(id)?;
        let entries = page.entries().filter(|entry| entry.0 == key);
        Ok(entries
            .map(|(_, value)| page.bytes().slice_ref(value))
            .collect())
    }

    /// Returns the id of the page with `page_number` in the chain of `head`, unless the chain is shorter.
    pub fn find_ledger_page_id(
        &self,
        head: LedgerHead,
        page_number: u64,
    ) -> Result<Option<Id>, StoreError> {
        self.require_ledger(head)?;
        if page_number == 0 || page_number > head.page_number {
            return Ok(None);
        }
        // The store has the whole chain, so a page is in it if no other has its number. Otherwise the next page decides.
        let mut ambiguous_levels = Vec::new();
        let mut id = head.id;
        for number in page_number..=head.page_number {
            let pages = self.scan_ledger_keys(
                &make_page_prefix(head.ledger, number),
                |id, previous_id| {
                    Some((Id(id.try_into().ok()?), previous_id.try_into().ok().map(Id)))
                },
            )?;
            let unique_id = (pages.len() == 1).then(|| pages[0].0);
            ambiguous_levels.push(pages);
            if let Some(unique_id) = unique_id {
                id = unique_id;
                break;
            }
        }
        for pages in ambiguous_levels[1..].iter().rev() {
            id = pages
                .iter()
                .find_map(|&(page_id, previous_id)| previous_id.filter(|_| page_id == id))
                .ok_or_else(|| {
                    self.discard_index(format!("the index lacks the ledger page {id}"))
                })?;
        }
        Ok(Some(id))
    }

    /// Reads a page that the store must have.
    pub fn read_ledger_page(&self, id: Id) -> Result<LedgerPage, StoreError> {
        let reference = Reference::ledger_page(id);
        match self.read_artifact(reference)? {
            Some(Artifact::LedgerPage(page)) => Ok(page),
            _ => Err(StoreError::Damaged(reference)),
        }
    }

    /// Adds a new durable page to the index.
    pub(crate) fn index_ledger_page(&self, page: &LedgerPage) {
        let LedgerHead {
            ledger,
            page_number,
            id,
        } = page.to_head();
        let previous_id = page
            .get_previous()
            .map(|previous| Value::from_slice(&previous.id.0));
        let mut writes = vec![(
            concatenate_key(&[&make_page_prefix(ledger, page_number), &id.0]),
            previous_id.unwrap_or_default(),
        )];
        for (key, _) in page.entries() {
            let prefix = make_entry_prefix(ledger, key);
            writes.push((
                concatenate_key(&[&prefix, &page_number.to_be_bytes()]),
                Value::new(),
            ));
        }
        let mut state = self.shared.state.write();
        for (key, value) in writes {
            state.memtable.insert(Table::Ledgers, key, value);
        }
    }

    /// Replaces the committed heads that the node may have shown before it lost its data, and whose pages it lacks.
    pub fn set_missing_ledger_heads(&self, heads: Vec<LedgerHead>) {
        *self.shared.missing_ledger_heads.lock() = heads;
    }

    /// Fails if [`Self::set_missing_ledger_heads`] has named a head of `ledger`. An answer from an earlier one could be wrong.
    pub fn require_current_ledger(&self, ledger: Ledger) -> Result<(), StoreError> {
        let heads = self.shared.missing_ledger_heads.lock();
        match heads.iter().find(|head| head.ledger == ledger) {
            Some(head) => Err(StoreError::Damaged(head.reference())),
            None => Ok(()),
        }
    }

    /// Fails if a page of the chain is absent, as after a lost log frame. An answer from the rest could be wrong.
    fn require_ledger(&self, head: LedgerHead) -> Result<(), StoreError> {
        if !self.has_closure(head.reference())? {
            return Err(StoreError::Damaged(head.reference()));
        }
        Ok(())
    }

    /// Passes the rest of each key that starts with `prefix`, and its value, to `decode`.
    fn scan_ledger_keys<T>(
        &self,
        prefix: &[u8],
        decode: impl Fn(&[u8], &[u8]) -> Option<T>,
    ) -> Result<Vec<T>, StoreError> {
        let end = concatenate_key(&[prefix, END_KEY]);
        self.scan_table(Table::Ledgers, prefix..&end, usize::MAX, |key, value| {
            decode(&key[prefix.len()..], value)
        })
    }
}

/// The prefix has eight bytes, which is all that a run's fences hold.
fn make_page_prefix(ledger: Ledger, page_number: u64) -> Key {
    concatenate_key(&[
        &[PAGE_KEY_TAG, ledger as u8],
        &page_number.to_be_bytes()[2..],
    ])
}

/// A collision of the truncated hash only costs the read of a page.
fn make_entry_prefix(ledger: Ledger, key: &[u8]) -> Key {
    concatenate_key(&[
        &[ENTRY_KEY_TAG, ledger as u8],
        &Id::compute(Kind::Blob, key).0[..14],
    ])
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{Rng, SeedableRng};
    use weir_format::{Origin, Record};

    use super::*;
    use crate::disk::MemoryDisk;
    use crate::{Arrival, StoreOptions, StoreWriter};

    fn append_page(writer: &mut StoreWriter, page: &LedgerPage) {
        let record = Record::from_artifact(&Artifact::LedgerPage(page.clone()));
        let records = writer.store().verify_records(&[record]).unwrap();
        writer
            .append(Origin::LOCAL, 0, records, Arrival::default())
            .unwrap();
        writer.flush().unwrap();
    }

    #[test]
    fn each_head_of_a_forked_ledger_has_only_the_values_of_its_chain() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let disk = Arc::new(MemoryDisk::new(1));
        let (mut writer, _) = StoreWriter::open(disk.clone(), StoreOptions::for_leaf()).unwrap();
        // Each head, with the keys and values of its chain.
        let mut chains: Vec<(Option<LedgerHead>, Vec<[u8; 2]>)> = vec![(None, Vec::new())];
        for value in 0..150 {
            let distance = if random.random_bool(0.8) {
                1
            } else {
                random.random_range(1..6)
            };
            let (previous, mut entries) = chains[chains.len().saturating_sub(distance)].clone();
            let key = random.random_range(0..8);
            let page =
                LedgerPage::build(Ledger::Checks, previous, &[(vec![key], vec![value])]).unwrap();
            append_page(&mut writer, &page);
            entries.push([key, value]);
            chains.push((Some(page.to_head()), entries));
            if value == 100 {
                writer.request_checkpoint();
                writer.run_jobs().unwrap();
                assert!(writer.store().get_status().index_run_count > 0);
            }
        }
        drop(writer);
        let (writer, _) = StoreWriter::open(disk, StoreOptions::for_leaf()).unwrap();
        for (head, entries) in &chains[1..] {
            for key in 0..9 {
                let matching = entries.iter().filter(|entry| entry[0] == key);
                let expected: Vec<Vec<u8>> = matching.map(|entry| vec![entry[1]]).collect();
                assert_eq!(
                    writer
                        .store()
                        .find_ledger_values(head.unwrap(), &[key])
                        .unwrap(),
                    expected
                );
            }
        }
    }

    #[test]
    fn a_chain_with_an_absent_page_gives_no_answer() {
        let (mut writer, _) =
            StoreWriter::open(Arc::new(MemoryDisk::new(1)), StoreOptions::for_leaf()).unwrap();
        let first = LedgerPage::build(Ledger::Tags, None, &[(vec![1], vec![2])]).unwrap();
        let second = LedgerPage::build(Ledger::Tags, Some(first.to_head()), &[]).unwrap();
        append_page(&mut writer, &second);
        assert!(
            writer
                .store()
                .find_ledger_values(second.to_head(), &[1])
                .is_err()
        );
        append_page(&mut writer, &first);
        assert_eq!(
            writer
                .store()
                .find_ledger_values(second.to_head(), &[1])
                .unwrap(),
            [vec![2]]
        );
    }
}
