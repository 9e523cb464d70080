//! The git objects that weir has written for one git directory.

use std::io;
use std::path::Path;

use foldhash::{HashMap, HashSet};
use gix_hash::ObjectId;
use gix_object::Kind;
use parking_lot::Mutex;
use weir_format::{Id, Reference};
use weir_history::History;
use weir_os::threads::{ThreadCount, get_core_count, map_parallel};

use crate::error::convert_error;
use crate::files::Files;
use crate::pack::{EntryEncoder, PACK_DIRECTORY, Pack, PackWriter};
use crate::shared::SharedPacks;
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

/// Some of weir's packs, and a new one for the objects that they lack.
pub(crate) struct ObjectCache<'a> {
    files: &'a Files,
    shared_directory: &'a Path,
    packs: Vec<Pack>,
    /// The git id of each file content in `packs` and `writer`.
    blob_ids: HashMap<Id, ObjectId>,
    writer: Option<PackWriter>,
    encoder: EntryEncoder,
    shared_packs: Option<SharedPacks>,
}

impl<'a> ObjectCache<'a> {
    /// Opens all of weir's packs.
    pub(crate) fn open(files: &'a Files, shared_directory: &'a Path) -> io::Result<Self> {
        files.create_directory(PACK_DIRECTORY)?;
        let mut cache = Self::new(files, shared_directory);
        for path in Pack::list_paths(&files.join(PACK_DIRECTORY))? {
            if let Some(pack) = Pack::open(path)? {
                cache.add_pack(pack);
            }
        }
        Ok(cache)
    }

    /// Returns a cache without packs.
    pub(crate) fn new(files: &'a Files, shared_directory: &'a Path) -> Self {
        Self {
            files,
            shared_directory,
            packs: Vec::new(),
            blob_ids: HashMap::default(),
            writer: None,
            encoder: EntryEncoder::new(),
            shared_packs: None,
        }
    }

    pub(crate) fn add_pack(&mut self, pack: Pack) {
        self.blob_ids.extend(pack.blob_ids.iter().copied());
        self.packs.push(pack);
    }

    pub(crate) fn contains(&self, id: ObjectId) -> bool {
        self.writer
            .as_ref()
            .is_some_and(|writer| writer.contains(id))
            || self
                .packs
                .iter()
                .any(|pack| pack.index.lookup(id).is_some())
    }

    /// Returns the git id of `content`, which [`Self::write_blobs`] has been given.
    pub(crate) fn get_blob_id(&self, content: Reference) -> ObjectId {
        self.blob_ids[&content.id]
    }

    pub(crate) fn get_writer(&mut self) -> io::Result<&mut PackWriter> {
        let writer = match self.writer.take() {
            Some(writer) => writer,
            None => PackWriter::create(self.files)?,
        };
        Ok(self.writer.insert(writer))
    }

    /// Writes a tree or a commit, unless it is present.
    pub(crate) fn write_object(&mut self, kind: Kind, object: &[u8]) -> io::Result<ObjectId> {
        let id = hash_object(kind, object)?;
        if !self.contains(id) {
            let entry = self.encoder.encode_entry(kind, object)?;
            self.get_writer()?.finish_entry(id, &entry)?;
        }
        Ok(id)
    }

    /// Adds a shared pack with many of `missing_ids`, if they outnumber the present blobs.
    pub(crate) fn link_shared_pack(
        &mut self,
        missing_ids: impl ExactSizeIterator<Item = Id>,
    ) -> io::Result<()> {
        if missing_ids.len() <= self.blob_ids.len() || self.shared_packs.is_some() {
            return Ok(());
        }
        let shared_packs = SharedPacks::lock(self.shared_directory)?;
        match shared_packs.find_pack(&missing_ids.collect())? {
            Some(mut pack) => {
                pack.path = pack.link_into(&self.files.join(PACK_DIRECTORY))?;
                self.add_pack(pack);
            }
            None => self.shared_packs = Some(shared_packs),
        }
        Ok(())
    }

    /// Writes those of `contents` that are not present.
    pub(crate) fn write_blobs(
        &mut self,
        history: &History,
        contents: impl Iterator<Item = Reference>,
    ) -> Result<()> {
        let mut seen_ids = HashSet::default();
        let mut missing: Vec<_> = contents
            .filter(|content| {
                !self.blob_ids.contains_key(&content.id) && seen_ids.insert(content.id)
            })
            .collect();
        self.link_shared_pack(missing.iter().map(|content| content.id))?;
        missing.retain(|content| !self.blob_ids.contains_key(&content.id));
        if missing.is_empty() {
            return Ok(());
        }
        let writer = Mutex::new(self.get_writer()?);
        let rows = map_parallel(
            &missing,
            choose_thread_count(),
            EntryEncoder::new,
            |encoder, &content| {
                let git_id = match content.kind {
                    weir_format::Kind::Blob => {
                        write_small_blob(history, content.id, encoder, &writer)
                    }
                    _ => write_chunked_blob(history, content, encoder, &writer),
                };
                git_id.map(|git_id| (content.id, git_id))
            },
        )?;
        writer.into_inner().blob_ids.extend(&rows);
        self.blob_ids.extend(rows);
        Ok(())
    }

    /// Makes the new objects durable and readable, and returns all packs.
    pub(crate) fn finish(mut self) -> io::Result<Vec<Pack>> {
        if let Some(writer) = self.writer {
            let pack = writer.finish(self.files)?;
            if let Some(shared_packs) = self.shared_packs {
                shared_packs.add_pack(&pack)?;
            }
            self.packs.push(pack);
        }
        Ok(self.packs)
    }
}

fn write_small_blob(
    history: &History,
    id: Id,
    encoder: &mut EntryEncoder,
    writer: &Mutex<&mut PackWriter>,
) -> Result<ObjectId> {
    let content = history.read_blob(id)?;
    let git_id = hash_object(Kind::Blob, &content)?;
    let entry = encoder.encode_entry(Kind::Blob, &content)?;
    let mut writer = writer.lock();
    // A blob and a chunk list, or two chunk lists, can have the same content.
    if !writer.contains(git_id) {
        writer.finish_entry(git_id, &entry)?;
    }
    Ok(git_id)
}

/// Uses bounded memory, and so reads `content` three times: for its length, its git id and its entry.
fn write_chunked_blob(
    history: &History,
    content: Reference,
    encoder: &mut EntryEncoder,
    writer: &Mutex<&mut PackWriter>,
) -> Result<ObjectId> {
    let length = history.compute_content_length(content)?;
    let mut hasher = gix_hash::io::Write::new(io::sink(), HASH_KIND);
    hasher
        .hash
        .update(&gix_object::encode::loose_header(Kind::Blob, length));
    history.copy_content(content, &mut hasher)?;
    let git_id = hasher.hash.try_finalize().map_err(convert_error)?;
    let mut writer = writer.lock();
    if !writer.contains(git_id) {
        encoder.begin_entry(Kind::Blob, length)?;
        for chunk in history.read_chunks(content)? {
            writer.append_to_entry(&encoder.compress_chunk(&chunk?)?)?;
        }
        writer.finish_entry(git_id, &encoder.finish_entry()?)?;
    }
    Ok(git_id)
}
