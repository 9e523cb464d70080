//! A real store on a disk in memory, so that the timings are those of the CPU.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::workload::SourceTree;
use anyhow::Result;
use weir_format::{Entry, FileState, Id, Manifest, ManifestHeader, Mode};
use weir_history::{History, RecordSink, StoreSink, Tree};
use weir_store::disk::MemoryDisk;
use weir_store::{Store, StoreOptions, StoreWriter};

/// The new file of each changed path.
pub(crate) type Changes = BTreeMap<Vec<u8>, Option<FileState>>;

pub(crate) struct Repository {
    pub disk: MemoryDisk,
    pub store: Store,
    pub history: History,
    pub sink: StoreSink,
}

impl Repository {
    pub(crate) fn open(disk: MemoryDisk) -> Result<Self> {
        let (writer, _) = StoreWriter::open(Arc::new(disk.clone()), StoreOptions::for_leaf())?;
        let store = writer.store().clone();
        Ok(Self {
            disk,
            history: History::new(Arc::new(store.clone())),
            store,
            sink: StoreSink::new(writer),
        })
    }

    /// Returns a repository with one commit of all the files of `source`.
    pub(crate) fn create_with_tree(source: &SourceTree) -> Result<(Self, Id)> {
        let repository = Self::open(MemoryDisk::new(0))?;
        let write_file = |key| {
            Ok((
                source.get_path(key).into_bytes(),
                Some(repository.write_file(source.generate_content(key), None)?),
            ))
        };
        let files = (0..source.get_file_count() as u64)
            .map(write_file)
            .collect::<Result<_>>()?;
        let root = repository
            .commit(make_header("main", &[], 0), None, &files)?
            .id();
        Ok((repository, root))
    }

    /// Returns a reader of the same store with an empty cache.
    pub(crate) fn create_cold_history(&self) -> History {
        History::new(Arc::new(self.store.clone()))
    }

    pub(crate) fn write_file(
        &self,
        content: Vec<u8>,
        previous: Option<FileState>,
    ) -> Result<FileState> {
        let content = self.history.write_content(
            content.into(),
            previous.map(|file| file.content),
            &self.sink,
        )?;
        Ok(FileState {
            mode: Mode::File,
            content,
        })
    }

    pub(crate) fn commit(
        &self,
        header: ManifestHeader,
        base: Option<Id>,
        changes: &Changes,
    ) -> Result<Manifest> {
        let manifest = self
            .history
            .build_manifest(header, base, to_entries(changes))?;
        self.sink.write_manifest(&manifest)?;
        self.sink.flush()?;
        Ok(manifest)
    }
}

pub(crate) fn make_header(branch: &str, parents: &[Id], sequence: usize) -> ManifestHeader {
    ManifestHeader {
        parents: parents.to_vec(),
        branch: branch.to_owned(),
        author: "agent-1234".to_owned(),
        time_microseconds: 1_800_000_000_000_000 + sequence as i64 * 12_000,
        message: "Fix the parser".to_owned(),
        ..ManifestHeader::default()
    }
}

pub(crate) fn to_entries(changes: &Changes) -> impl Iterator<Item = Entry<'_>> {
    changes.iter().map(|(path, &file)| Entry { path, file })
}

/// Returns the tree of `manifest`, whose baseline is in the chain of one of `parents`.
pub(crate) fn derive_tree(parents: &[Tree], manifest: &Manifest) -> Tree {
    let mut trees = parents.iter().cloned().chain([Tree::default()]);
    trees
        .find_map(|parent| parent.derive_tree(manifest))
        .expect("the baseline is in a parent's chain")
}
