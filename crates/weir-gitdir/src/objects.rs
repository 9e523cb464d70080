//! The git objects that one update reads and writes.

use std::fs::File;
use std::io;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use gix_hash::ObjectId;
use gix_object::Kind;
use parking_lot::Mutex;
use weir_format::Reference;
use weir_history::History;
use weir_os::confinement::run_unconfined;
use weir_os::threads::{ThreadCount, get_core_count};

use crate::error::convert_error;
use crate::files::Files;
use crate::input::open_regular_file;
use crate::pack::{
    PACK_DIRECTORY, Pack, PackIndex, PackWriter, encode_stored_entry, read_entry, write_contents,
};
use crate::pack_set::{PackSet, create_pack_directories, list_pack_directories, locate_packs};
use crate::shared::{MIN_PACK_BLOB_COUNT, SharedPacks, SharedState};
use crate::{HASH_KIND, Result};

const MAX_THREAD_COUNT: usize = 16;

pub(crate) fn choose_thread_count() -> ThreadCount {
    ThreadCount::Measured {
        max_count: get_core_count().min(MAX_THREAD_COUNT),
    }
}

pub(crate) fn hash_object(kind: Kind, object: &[u8]) -> io::Result<ObjectId> {
    gix_object::compute_hash(HASH_KIND, kind, object).map_err(convert_error)
}

/// A pack that belongs to one git directory. It is read and not mapped, since the tree's user can truncate it.
struct PrivatePack {
    pack: Pack,
    index: PackIndex,
    file: Option<File>,
}

/// weir's packs in a git directory, and a new one for the objects that they lack.
pub(crate) struct ObjectCache {
    files: Files,
    shared_packs: Arc<SharedPacks>,
    /// Where there can be no links, the needed entries are copied.
    can_link: bool,
    pack_set: PackSet,
    /// Oldest first.
    private_packs: Vec<PrivatePack>,
    writer: Option<PackWriter>,
    /// The commits in `writer`.
    new_commits: HashMap<ObjectId, Vec<u8>>,
}

impl Drop for ObjectCache {
    fn drop(&mut self) {
        if let Some(Err(error)) = self.writer.take().map(PackWriter::discard) {
            tracing::warn!(%error, "cannot delete an unfinished git pack");
        }
    }
}

impl ObjectCache {
    /// Opens the packs of `pack_set` that still exist.
    pub(crate) fn open(
        files: &Files,
        pack_set: &PackSet,
        shared_packs: &Arc<SharedPacks>,
    ) -> io::Result<Self> {
        create_pack_directories(files)?;
        let mut pack_set = pack_set.clone();
        let paths = locate_packs(files)?;
        pack_set.remove_lost_packs(&paths);
        let mut private_packs = Vec::new();
        for name in &pack_set.private_names {
            if let Some(pack) = Pack::open(paths[name].clone())? {
                let index = Pack::read_index(&pack.path)?;
                private_packs.push(PrivatePack {
                    pack,
                    index,
                    file: None,
                });
            }
        }
        Ok(Self {
            files: files.clone(),
            shared_packs: shared_packs.clone(),
            can_link: true,
            pack_set,
            private_packs,
            writer: None,
            new_commits: HashMap::default(),
        })
    }

    fn get_writer(&mut self) -> io::Result<&mut PackWriter> {
        let writer = match self.writer.take() {
            Some(writer) => writer,
            None => PackWriter::new(self.files.create_temporary_file("pack")?)?,
        };
        Ok(self.writer.insert(writer))
    }

    /// Whether an earlier update wrote the object `id` to a private pack.
    pub(crate) fn contains(&self, id: ObjectId) -> bool {
        (self.private_packs.iter()).any(|pack| pack.index.lookup(id).is_some())
    }

    /// Writes an object, unless a private pack has it.
    pub(crate) fn write_object(&mut self, kind: Kind, object: &[u8]) -> io::Result<ObjectId> {
        let id = hash_object(kind, object)?;
        if kind == Kind::Commit && !self.contains(id) {
            self.new_commits.insert(id, object.to_vec());
        }
        self.write_hashed_object(kind, id, object).map(|()| id)
    }

    /// As [`Self::write_object`], for an `object` whose `id` is known.
    pub(crate) fn write_hashed_object(
        &mut self,
        kind: Kind,
        id: ObjectId,
        object: &[u8],
    ) -> io::Result<()> {
        if self.contains(id) {
            return Ok(());
        }
        self.get_writer()?
            .add_entry(id, &encode_stored_entry(kind, object))
    }

    /// Returns the tree or commit `id`. Only a commit can be from this update.
    pub(crate) fn read_object(&mut self, id: ObjectId) -> io::Result<Vec<u8>> {
        if let Some(object) = self.new_commits.get(&id) {
            return Ok(object.clone());
        }
        for PrivatePack { pack, index, file } in self.private_packs.iter_mut().rev() {
            if let Some(entry_index) = index.lookup(id) {
                let offset = index
                    .pack_offset_at_index(entry_index)
                    .map_err(convert_error)?;
                let file = match file {
                    Some(file) => file,
                    None => file.insert(open_regular_file(&pack.path.with_extension("pack"))?),
                };
                return Ok(read_entry(file, pack.byte_count, offset)?.1);
            }
        }
        Err(io::Error::other(format!("the git object {id} is missing")))
    }

    /// Makes `contents` present, and returns their git ids. It compresses only those that no pack of the tree or the leaf has.
    pub(crate) fn write_blobs(
        &mut self,
        history: &History,
        contents: &[Reference],
    ) -> Result<Vec<ObjectId>> {
        let mut git_ids = vec![None; contents.len()];
        let mut missing = self.find_present_blobs(contents, &mut git_ids)?;
        if missing.len() >= MIN_PACK_BLOB_COUNT
            || !missing.is_empty()
                && self.private_packs.is_empty()
                && self.shared_packs.read_state()?.packs.is_empty()
        {
            let (shared, history) = (self.shared_packs.clone(), history.clone());
            let add_contents = move || {
                shared
                    .add_contents(&history, missing, || Ok(()))
                    .map_err(io::Error::other)
            };
            if let Err(error) = run_unconfined(add_contents) {
                tracing::info!(%error, "cannot write a shared git pack");
            }
            missing = self.find_present_blobs(contents, &mut git_ids)?;
        }
        if !missing.is_empty() {
            write_contents(
                history,
                &missing,
                &Mutex::new(self.get_writer()?),
                || Ok(()),
            )?;
        }
        let rows = contents.iter().zip(git_ids);
        let git_ids = rows.map(|(content, git_id)| {
            git_id.or_else(|| self.writer.as_ref()?.find_git_id(content.id))
        });
        Ok(git_ids
            .map(|id| id.expect("the content was written"))
            .collect())
    }

    /// Sets the `git_ids` of those `contents` that the tree has, or gets from the leaf without compressing them. Returns the others.
    fn find_present_blobs(
        &mut self,
        contents: &[Reference],
        git_ids: &mut [Option<ObjectId>],
    ) -> io::Result<Vec<Reference>> {
        let (mut missing, mut missing_ids) = (Vec::new(), HashSet::default());
        if contents.is_empty() {
            return Ok(missing);
        }
        let shared_packs = self.shared_packs.clone();
        let mut state = shared_packs.read_state()?;
        if !self.link_shared_packs(&state) {
            drop(state);
            shared_packs.forget_state();
            state = shared_packs.read_state()?;
            if !self.link_shared_packs(&state) {
                self.can_link = false;
            }
        }
        let is_linked = self.can_link;
        // For each shared pack, the blobs to copy.
        let mut copied_ids = vec![HashSet::default(); state.packs.len()];
        for (&content, result) in contents.iter().zip(git_ids).filter(|(_, id)| id.is_none()) {
            let shared_blob = state.find_blob(content.id);
            let mut private_packs = self.private_packs.iter();
            let git_id = if let Some((git_id, _)) = shared_blob.filter(|_| is_linked) {
                git_id
            } else if let Some(git_id) = private_packs
                .find_map(|private| private.pack.blobs.find_git_id(content.id))
                .or_else(|| self.writer.as_ref()?.find_git_id(content.id))
            {
                git_id
            } else if let Some((git_id, pack_index)) = shared_blob {
                copied_ids[pack_index].insert(git_id);
                git_id
            } else if let Some((git_id, entry)) = state.pending_blobs.get(&content.id) {
                self.get_writer()?
                    .add_blob_entry(content.id, *git_id, entry)?;
                *git_id
            } else {
                missing.extend(missing_ids.insert(content.id).then_some(content));
                continue;
            };
            *result = Some(git_id);
        }
        for (pack, ids) in state
            .packs
            .iter()
            .zip(copied_ids)
            .filter(|(_, ids)| !ids.is_empty())
        {
            if let Err(error) = self
                .get_writer()?
                .copy_entries(pack, |id| ids.contains(&id))
            {
                if error.kind() == io::ErrorKind::InvalidData {
                    Pack::delete(&pack.path)?;
                }
                drop(state);
                shared_packs.forget_state();
                return Err(error);
            }
        }
        Ok(missing)
    }

    /// Links all packs of `state`, or else stops using links. Returns false if `state` lists a deleted pack.
    fn link_shared_packs(&mut self, state: &SharedState) -> bool {
        if self.can_link {
            let mut names =
                Vec::from_iter(state.packs.iter().map(|pack| pack.get_name().to_owned()));
            names.retain(|name| !self.pack_set.iterate_names().any(|own| own == name));
            match self.link_packs(names) {
                Ok(()) => self.pack_set.replace_links(state),
                Err(error) if error.kind() == io::ErrorKind::NotFound => return false,
                Err(error) => {
                    tracing::debug!(%error, "cannot link the shared git packs");
                    self.can_link = false;
                }
            }
        }
        true
    }

    fn link_packs(&self, names: Vec<String>) -> io::Result<()> {
        if names.is_empty() {
            return Ok(());
        }
        let path = list_pack_directories(&self.files)
            .pop()
            .expect("there is a directory");
        let (directory, shared) = (open_regular_file(&path)?.into(), self.shared_packs.clone());
        match self.files.alternate_path {
            // No sandbox can change a part of that path.
            Some(_) => run_unconfined(move || shared.link_packs(&names, directory, &path)),
            None => shared.link_packs(&names, directory, &path.canonicalize()?),
        }
    }

    /// Ends the writing. The result makes the new objects readable, without an fsync, and returns all packs.
    pub(crate) fn detach_pack(&mut self) -> impl FnOnce() -> io::Result<PackSet> + use<> {
        let (writer, mut pack_set) = (self.writer.take(), self.pack_set.clone());
        let directory = self.files.join(PACK_DIRECTORY);
        move || {
            if let Some(writer) = writer {
                pack_set.add_private_pack(writer.finish(&directory)?.get_name());
            }
            Ok(pack_set)
        }
    }
}
