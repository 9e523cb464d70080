//! Packs the blobs of a branch as it moves, and bounds the number and the size of the shared packs.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use gix_hash::ObjectId;
use weir_format::{Id, Kind, Reference};
use weir_history::{History, Tree};

use super::{MIN_PACK_BLOB_COUNT, SharedPacks};
use crate::Result;
use crate::pack::{Pack, encode_blob};

/// Pending blobs become a pack after this long, or when they have this many bytes.
const SEAL_INTERVAL: Duration = Duration::from_secs(10);
const MAX_PENDING_BYTES: usize = 2 << 20;
/// This many packs of one size class are merged. Each class has sizes this many times those of the one before.
const MERGE_FACTOR: usize = 4;
/// The packs below this size are one class.
const SMALLEST_CLASS_BYTES: u64 = 1 << 20;
/// The packs are rebuilt when they have this many times the bytes that a rebuild would keep.
const MAX_GROWTH_FACTOR: u64 = 2;
/// For tasks with older fork points, a rebuild keeps the latest replaced blobs, up to the tree's size divided by this.
const REPLACED_SHARE_DIVISOR: u64 = 4;

/// A rebuild leaves a pack with most of the blobs to keep in place, unless over one part in this many of it is others.
const UNUSED_SHARE_DIVISOR: u64 = 8;

/// The packs to replace with one that has `kept_ids`.
struct Rebuild {
    old_packs: Vec<Arc<Pack>>,
    kept_ids: HashSet<ObjectId>,
}

/// Keeps the shared packs current. One thread calls [`Self::follow_tip`] about once a second.
pub struct PackFollower {
    shared: Arc<SharedPacks>,
    history: History,
    /// The tree all of whose blobs were packed last.
    tree: Option<Tree>,
    /// The contents that recent tips have replaced, oldest first.
    replaced_ids: VecDeque<Id>,
    /// When the oldest pending blob was added.
    pending_time: Option<Instant>,
    /// The packs at the end of the last step.
    known_names: Vec<String>,
    /// No rebuild is due while the packs are smaller than this.
    rebuild_check_bytes: u64,
}

impl PackFollower {
    /// `history` reads the leaf's store.
    pub fn new(shared: Arc<SharedPacks>, history: History) -> Self {
        Self {
            shared,
            history,
            tree: None,
            replaced_ids: VecDeque::new(),
            pending_time: None,
            known_names: Vec::new(),
            rebuild_check_bytes: 0,
        }
    }

    /// Packs the new blobs of the visible manifest `tip`, unless no tree has needed many blobs yet. Then compacts the packs.
    pub fn follow_tip(&mut self, tip: Option<Id>, now: Instant) -> Result<()> {
        let result = self
            .add_new_blobs(tip, now)
            .and_then(|()| self.compact_packs(tip));
        if result.is_err() {
            // The cause may be a pack that someone has deleted.
            self.shared.forget_state();
            self.tree = None;
        }
        result
    }

    fn add_new_blobs(&mut self, tip: Option<Id>, now: Instant) -> Result<()> {
        let (shared, history) = (&*self.shared, &self.history);
        let blob_count = shared.read_state()?.count_packed_blobs();
        let mut contents = Vec::new();
        if blob_count >= MIN_PACK_BLOB_COUNT
            && tip.is_some()
            && tip != self.tree.as_ref().and_then(Tree::id)
        {
            let tree = history.load_tree(tip)?;
            match &self.tree {
                None => contents.extend(tree.iterate_files().map(|(_, file)| file.content)),
                Some(old_tree) => {
                    for change in old_tree.diff(&tree) {
                        contents.extend(change.new.map(|file| file.content));
                        self.replaced_ids
                            .extend(change.old.map(|file| file.content.id));
                    }
                }
            }
            let excess_count = self.replaced_ids.len().saturating_sub(blob_count / 2);
            self.replaced_ids.drain(..excess_count);
            self.tree = Some(tree);
            let (state, mut seen_ids) = (shared.read_state()?, HashSet::default());
            contents.retain(|content| !state.contains(content.id) && seen_ids.insert(content.id));
        }
        let mut pending_bytes: usize = (shared.read_state()?.pending_blobs.values())
            .map(|(_, entry)| entry.len())
            .sum();
        while contents.len() < MIN_PACK_BLOB_COUNT
            && pending_bytes < MAX_PENDING_BYTES
            && let Some(Reference { id, .. }) =
                contents.pop_if(|content| content.kind == Kind::Blob)
        {
            let (git_id, entry) = encode_blob(&history.read_blob(id)?)?;
            pending_bytes += entry.len();
            shared
                .state
                .write()
                .pending_blobs
                .insert(id, (git_id, entry));
            self.pending_time.get_or_insert(now);
        }
        if !contents.is_empty()
            || pending_bytes >= MAX_PENDING_BYTES
            || self
                .pending_time
                .is_some_and(|time| now - time >= SEAL_INTERVAL)
        {
            self.pending_time = None;
            shared.add_contents(history, contents, || shared.check_is_running())?;
        }
        Ok(())
    }

    /// Syncs, merges and rebuilds the packs, if they have changed. A rebuild keeps the blobs of `tip`, and needs one.
    pub fn compact_packs(&mut self, tip: Option<Id>) -> Result<()> {
        let list_names = |packs: &[Arc<Pack>]| {
            Vec::from_iter(packs.iter().map(|pack| pack.get_name().to_owned()))
        };
        loop {
            let packs = self.shared.read_state()?.packs.clone();
            if list_names(&packs) == self.known_names || packs.is_empty() {
                return Ok(());
            }
            self.shared.check_is_running()?;
            self.shared.sync_packs()?;
            let mut classes = BTreeMap::<_, Vec<_>>::new();
            for pack in &packs {
                let class =
                    (pack.byte_count / SMALLEST_CLASS_BYTES).checked_ilog(MERGE_FACTOR as u64);
                classes.entry(class).or_default().push(pack.clone());
            }
            if let Some(rebuild) = self.plan_rebuild(&packs, tip)? {
                self.replace_packs(&rebuild.old_packs, Some(&rebuild.kept_ids))?;
            } else if let Some(packs) = classes.values().find(|packs| packs.len() >= MERGE_FACTOR) {
                self.replace_packs(packs, None)?;
            } else {
                self.known_names = list_names(&packs);
            }
        }
    }

    /// Returns a rebuild, if `packs` have too many blobs beside those to keep.
    fn plan_rebuild(&mut self, packs: &[Arc<Pack>], tip: Option<Id>) -> Result<Option<Rebuild>> {
        let total_bytes: u64 = packs.iter().map(|pack| pack.byte_count).sum();
        if tip.is_none()
            || packs.len() < 2
            || total_bytes < self.rebuild_check_bytes.max(SMALLEST_CLASS_BYTES)
        {
            return Ok(None);
        }
        let mut sizes = HashMap::default();
        for pack in packs {
            let entries = pack.list_entries()?.into_iter();
            sizes.extend(
                entries.map(|entry| (entry.id, entry.range.end.saturating_sub(entry.range.start))),
            );
        }
        let mut kept_ids = HashSet::default();
        // Returns the bytes that the blob adds.
        let mut keep_blob = |id| {
            let git_id = packs.iter().find_map(|pack| pack.blobs.find_git_id(id));
            git_id
                .filter(|&git_id| kept_ids.insert(git_id))
                .and_then(|git_id| sizes.get(&git_id).copied())
                .unwrap_or(0)
        };
        let tree = self.history.load_tree(tip)?;
        let tree_bytes: u64 = tree
            .iterate_files()
            .map(|(_, file)| keep_blob(file.content.id))
            .sum();
        let mut kept_bytes = tree_bytes;
        for &id in self.replaced_ids.iter().rev() {
            if kept_bytes - tree_bytes >= tree_bytes / REPLACED_SHARE_DIVISOR {
                break;
            }
            kept_bytes += keep_blob(id);
        }
        // A rebuild keeps the bases of deltas too. Finding them reads the packs, as a rebuild would.
        if total_bytes >= kept_bytes * MAX_GROWTH_FACTOR {
            let mut base_ids = HashMap::default();
            for pack in packs {
                base_ids.extend(pack.list_deltas()?);
            }
            let mut ids = Vec::from_iter(kept_ids.iter().copied());
            while let Some(id) = ids.pop() {
                if let Some(&base_id) = base_ids.get(&id)
                    && kept_ids.insert(base_id)
                {
                    kept_bytes += sizes.get(&base_id).copied().unwrap_or(0);
                    ids.push(base_id);
                }
            }
        }
        let max_bytes = kept_bytes * MAX_GROWTH_FACTOR;
        let is_due = total_bytes >= max_bytes;
        self.rebuild_check_bytes = max_bytes.max(if is_due {
            0
        } else {
            total_bytes + total_bytes / 16
        });
        if !is_due {
            return Ok(None);
        }
        // Checkouts of old commits add many blobs while `main` changes few. Each tree would prune its link to a new base.
        let mut old_packs = packs.to_vec();
        let may_stay = |pack: &&Arc<Pack>| pack.byte_count * 2 >= kept_bytes;
        // With fewer packs, the rebuild might leave as many and be repeated.
        for pack in packs.iter().filter(may_stay).filter(|_| packs.len() > 2) {
            let mut entries = pack.list_entries()?;
            entries.retain(|entry| kept_ids.contains(&entry.id));
            let ranges = entries.iter().map(|entry| &entry.range);
            let used_bytes: u64 = ranges
                .map(|range| range.end.saturating_sub(range.start))
                .sum();
            if used_bytes >= pack.byte_count - pack.byte_count / UNUSED_SHARE_DIVISOR {
                for entry in entries {
                    kept_ids.remove(&entry.id);
                }
                old_packs.retain(|other| other.path != pack.path);
                break;
            }
        }
        Ok(Some(Rebuild {
            old_packs,
            kept_ids,
        }))
    }

    /// Replaces `old_packs` with one pack of their `kept_ids`, or of all their objects.
    fn replace_packs(
        &self,
        old_packs: &[Arc<Pack>],
        kept_ids: Option<&HashSet<ObjectId>>,
    ) -> io::Result<()> {
        let shared = &*self.shared;
        // This can take seconds, in which checkouts need new packs, so it does not hold the writer's lock.
        let (mut writer, _temporary_file) = shared.create_writer("merged-pack")?;
        for pack in old_packs {
            shared.check_is_running()?;
            let result =
                writer.copy_entries(pack, |id| kept_ids.is_none_or(|ids| ids.contains(&id)));
            if result
                .as_ref()
                .is_err_and(|error| error.kind() == io::ErrorKind::InvalidData)
            {
                Pack::delete(&pack.path)?;
            }
            result?;
        }
        let new_pack = (!writer.is_empty())
            .then(|| writer.finish(&shared.directory))
            .transpose()?;
        new_pack
            .iter()
            .try_for_each(|pack| Pack::sync(&pack.path))?;
        let mut old_packs = old_packs.to_vec();
        old_packs.retain(|pack| new_pack.as_ref().is_none_or(|new| new.path != pack.path));
        let mut state = shared.state.write();
        state
            .packs
            .retain(|pack| old_packs.iter().all(|old| old.path != pack.path));
        match kept_ids {
            Some(_) => state.merged_names.clear(),
            None => {
                (state.merged_names).extend(old_packs.iter().map(|pack| pack.get_name().to_owned()))
            }
        }
        if let Some(pack) = new_pack {
            state.add_pack(pack);
        }
        drop(state);
        (old_packs.iter()).try_for_each(|pack| Pack::delete(&pack.path))
    }
}
