//! Extends the mainline index to new tips, in jobs of a bounded size. A restart continues after the last checkpoint.

use foldhash::HashSet;
use indexmap::IndexMap;
use weir_format::{Id, Reference};

use super::{Chain, KeyTag, Label, Mainline, get_second};
use crate::index::{Key, Table, Value};
use crate::schema::encode_numbers;
use crate::{ManifestInfo, Store, StoreError};

/// The tips that the index has not reached, and the progress toward one of them.
#[derive(Debug, Default)]
pub(crate) struct MainlineSchedule {
    /// By branch, in the order of the requests, so that a busy branch delays no other for long.
    pending_tips: IndexMap<String, Id>,
    /// The branch and the tip of the last job.
    current_tip: Option<(String, Id)>,
    failed_tips: Vec<(String, Id)>,
    unfinished_job: Option<Box<MainlineJob>>,
    is_running: bool,
}

impl MainlineSchedule {
    pub(crate) fn add_tip(&mut self, branch: &str, tip: Id) {
        self.pending_tips.insert(branch.to_owned(), tip);
    }

    /// Makes the tips pending again whose jobs have failed.
    pub(crate) fn retry_failed_tips(&mut self) {
        for (branch, tip) in self.failed_tips.drain(..).rev() {
            self.pending_tips.entry(branch).or_insert(tip);
        }
    }

    pub(crate) fn poll_job(&mut self) -> Option<Box<MainlineJob>> {
        if self.is_running {
            return None;
        }
        let job = self.unfinished_job.take().or_else(|| {
            let (_, tip) = self
                .current_tip
                .insert(self.pending_tips.shift_remove_index(0)?);
            Some(Box::new(MainlineJob {
                next_id: Some(*tip),
                ..MainlineJob::default()
            }))
        })?;
        self.is_running = true;
        Some(job)
    }

    /// Inserts the entries of a job.
    pub(crate) fn finish_job(
        &mut self,
        store: &Store,
        result: Result<Box<MainlineJob>, StoreError>,
    ) -> Result<(), StoreError> {
        self.is_running = false;
        let mut job = result.inspect_err(|_| self.failed_tips.extend(self.current_tip.take()))?;
        let mut state = store.shared.state.write();
        for (key, value) in job.entries.drain(..) {
            state.memtable.insert(Table::Ledgers, key, value);
        }
        drop(state);
        self.unfinished_job = (!job.is_finished()).then_some(job);
        Ok(())
    }
}

/// It first follows first parents down to the index, and then labels the ancestors of each of those commits in turn.
#[derive(Debug, Default)]
pub(crate) struct MainlineJob {
    /// The next commit of the descent, or `None` once that has ended.
    next_id: Option<Id>,
    /// The ordinals of the mainline commits whose ancestors remain, newest first.
    commit_ordinals: Vec<u64>,
    /// The commit whose ancestors are being labelled, or else the last one that is complete.
    mainline: Mainline,
    /// Whether the next commit extends the first chain of `mainline`.
    is_chain_end: bool,
    /// The stack of a depth-first search: ordinals, each with whether its parents have been pushed.
    stack: Vec<(u64, bool)>,
    entries: Vec<(Key, Value)>,
}

impl MainlineJob {
    pub(crate) fn run(mut self: Box<Self>, store: &Store) -> Result<Box<Self>, StoreError> {
        // What this job has labelled is not in the index yet.
        let mut labelled_ordinals = HashSet::default();
        for _ in 0..store.shared.options.promotion_step_size {
            if let Some(id) = self.next_id.take() {
                self.visit_mainline_commit(store, id)?;
            } else if let Some((ordinal, is_expanded)) = self.stack.pop() {
                if is_expanded {
                    self.add_label(store, ordinal)?;
                    labelled_ordinals.insert(ordinal);
                } else if !labelled_ordinals.contains(&ordinal)
                    && store.find_position_at(&self.mainline, ordinal)?.is_none()
                {
                    self.push_parents(store, ordinal)?;
                }
            } else if let Some(ordinal) = self.commit_ordinals.pop() {
                self.append_commit(ordinal);
            } else {
                break;
            }
        }
        Ok(self)
    }

    fn is_finished(&self) -> bool {
        self.next_id.is_none() && self.stack.is_empty() && self.commit_ordinals.is_empty()
    }

    fn visit_mainline_commit(&mut self, store: &Store, id: Id) -> Result<(), StoreError> {
        let info = store.get_manifest_info(id)?;
        let Some(info) = info.filter(|info| info.has_complete_history) else {
            self.commit_ordinals.clear();
            return Ok(());
        };
        if let Some(mainline) = store.find_mainline_at(info.ordinal)? {
            // The chain may end at the next commit, whose labelling a restart has interrupted.
            let last_position = store.read_chain(mainline.ends[0].chain)?.last_position;
            self.is_chain_end = last_position == info.ordinal
                || self.commit_ordinals.last() == Some(&last_position);
            self.mainline = mainline;
        } else {
            self.commit_ordinals.push(info.ordinal);
            self.next_id = find_previous_commit(store, &info)?;
        }
        Ok(())
    }

    fn append_commit(&mut self, position: u64) {
        let ends = &mut self.mainline.ends;
        if std::mem::replace(&mut self.is_chain_end, true) {
            ends[0].position = position;
        } else {
            let chain = position;
            ends.insert(0, Label { chain, position });
        }
        let chain = Chain {
            last_position: position,
            base: ends.get(1).copied(),
        };
        let key = KeyTag::Chain.make_prefix(ends[0].chain);
        self.entries.push((key, encode_chain(&chain)));
        self.stack.push((position, false));
    }

    fn push_parents(&mut self, store: &Store, ordinal: u64) -> Result<(), StoreError> {
        self.stack.push((ordinal, true));
        for parent in store.read_info_at(ordinal)?.parents {
            let parent_ordinal = store.find_ordinal(parent)?.ok_or_else(|| {
                store.discard_index(format!("the index lacks the parent {parent}"))
            })?;
            self.stack.push((parent_ordinal, false));
        }
        Ok(())
    }

    fn add_label(&mut self, store: &Store, ordinal: u64) -> Result<(), StoreError> {
        let (Label { chain, position }, (info, _)) =
            (self.mainline.ends[0], store.read_timeline_entry(ordinal)?);
        let time_tag = match store.may_be_imported(info.id, info.time_microseconds) {
            true => KeyTag::ImportedTime,
            false => KeyTag::NativeTime,
        };
        let time_key = time_tag.make_key(get_second(info.time_microseconds), ordinal);
        let label_key = KeyTag::Label.make_key(ordinal, chain);
        self.entries.push((time_key, Value::new()));
        self.entries.push((label_key, encode_numbers(&[position])));
        Ok(())
    }
}

fn encode_chain(chain: &Chain) -> Value {
    let base = chain.base.map(|base| [base.chain, base.position]);
    let [base_chain, base_position] = base.unwrap_or_default();
    encode_numbers(&[chain.last_position, base_chain, base_position])
}

/// Returns the mainline commit before `commit`: its first parent, by the rule of `History::find_first_parent`.
fn find_previous_commit(store: &Store, commit: &ManifestInfo) -> Result<Option<Id>, StoreError> {
    let mut branch_parent = None;
    for &parent in &commit.parents {
        if (store.get_manifest_info(parent)?).is_some_and(|info| info.branch == commit.branch) {
            branch_parent = Some(parent);
            break;
        }
    }
    let first_parent = commit.parents.first().copied();
    if branch_parent == first_parent {
        return Ok(first_parent);
    }
    let manifest = (store.read_manifest(commit.id)?)
        .ok_or(StoreError::Damaged(Reference::manifest(commit.id)))?;
    let header = manifest.header();
    // The first tip of an empty branch has only its source.
    if commit.parents.len() == 1 && header.get_landing_term().is_some() {
        return Ok(None);
    }
    Ok((branch_parent.filter(|_| !header.has_ordered_parents())).or(first_parent))
}
