//! What may have changed since each token that git's fsmonitor hook has been given.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};

use weir_format::path::to_prefix;

use super::Scope;

/// With more changed paths than this, the log forgets its tokens.
const MAX_CHANGE_COUNT: usize = 1 << 16;

/// A point in one [`ChangeLog`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LogPosition {
    /// Random, so that no other log has it.
    pub epoch: u64,
    pub sequence: u64,
}

/// Each change of the tree is either recorded, or at or below a path that is unobserved. A path that ceases to be
/// unobserved is recorded.
#[derive(Default)]
pub(crate) struct ChangeLog {
    /// The last one that was issued. Nothing is recorded while there is none.
    position: Option<LogPosition>,
    /// The last sequence number that had been issued when each path changed.
    sequences: HashMap<Vec<u8>, u64>,
    unobserved_paths: BTreeSet<Vec<u8>>,
}

impl ChangeLog {
    /// Notes that anything at or below `path` may have changed.
    pub(crate) fn record_change(&mut self, path: &[u8]) {
        let Some(position) = self.position else {
            return;
        };
        if path.is_empty() || self.sequences.len() >= MAX_CHANGE_COUNT {
            self.forget_positions();
        } else {
            self.sequences.insert(path.to_vec(), position.sequence);
        }
    }

    pub(crate) fn record_changes<'a>(&mut self, paths: impl Iterator<Item = &'a [u8]>) {
        for path in paths {
            self.record_change(path);
        }
    }

    /// Makes everything count as changed since each position so far.
    pub(crate) fn forget_positions(&mut self) {
        self.position = None;
        self.sequences = HashMap::new();
    }

    /// Makes `paths` the unobserved ones in `scope`.
    pub(crate) fn replace_unobserved_paths(&mut self, scope: &Scope, paths: BTreeSet<Vec<u8>>) {
        let mut old_paths = Vec::new();
        if !self.unobserved_paths.is_empty() {
            for root in scope.iterate_roots() {
                old_paths.extend(self.unobserved_paths.take(root));
                let prefix = to_prefix(root);
                let below = self.unobserved_paths.range::<Vec<u8>, _>(&prefix..);
                old_paths.extend(below.take_while(|path| path.starts_with(&prefix)).cloned());
            }
        }
        for path in old_paths.iter().filter(|path| !paths.contains(*path)) {
            self.unobserved_paths.remove(path);
            self.record_change(path);
        }
        self.unobserved_paths.extend(paths);
    }

    pub(crate) fn insert_unobserved_path(&mut self, path: &[u8]) {
        self.unobserved_paths.insert(path.to_vec());
    }

    pub(crate) fn list_unobserved_paths(&self) -> Vec<Vec<u8>> {
        self.unobserved_paths.iter().cloned().collect()
    }

    /// Returns a new position, which precedes every later record.
    pub(crate) fn issue_position(&mut self) -> LogPosition {
        let position = self.position.get_or_insert_with(|| LogPosition {
            epoch: RandomState::new().hash_one(std::time::SystemTime::now()),
            sequence: 0,
        });
        position.sequence += 1;
        *position
    }

    /// Returns the paths that were recorded after `start` was issued, or `None` if this log does not know it.
    pub(crate) fn list_changes(&self, start: LogPosition) -> Option<Vec<Vec<u8>>> {
        self.position.filter(|last| last.epoch == start.epoch)?;
        let changes = self.sequences.iter();
        let changes = changes.filter(|&(_, &sequence)| sequence >= start.sequence);
        Some(changes.map(|(path, _)| path.clone()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_paths(paths: &[&str]) -> BTreeSet<Vec<u8>> {
        paths.iter().map(|path| path.as_bytes().to_vec()).collect()
    }

    #[test]
    fn a_path_that_ceases_to_be_unobserved_is_a_change_for_earlier_positions() {
        let mut log = ChangeLog::default();
        log.replace_unobserved_paths(&Scope::all(), make_paths(&["a/kept", "a/x", "a.c"]));
        let first = log.issue_position();
        log.replace_unobserved_paths(&Scope::from_iter([b"a".into()]), make_paths(&["a/kept"]));
        let second = log.issue_position();
        assert_eq!(log.list_unobserved_paths(), [&b"a.c"[..], b"a/kept"]);
        assert_eq!(log.list_changes(first), Some(vec![b"a/x".into()]));
        assert_eq!(log.list_changes(second), Some(Vec::new()));
    }

    #[test]
    fn a_full_log_knows_no_earlier_position() {
        let mut log = ChangeLog::default();
        let position = log.issue_position();
        for index in 0..=MAX_CHANGE_COUNT {
            log.record_change(index.to_string().as_bytes());
        }
        log.issue_position();
        assert_eq!(log.list_changes(position), None);
    }
}
