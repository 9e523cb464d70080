//! Git LFS. A manifest holds a file's content, and git holds a pointer to it (journal/design/git-lfs.md).

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use bstr::ByteSlice;
use sha2::{Digest, Sha256};
use weir_format::{FileState, Kind, ManifestHeader, Mode, Reference};
use weir_history::{Change, GitAttributes, History, RecordSink, Tree};
use weir_os::files::allow_absence;

use crate::Result;
use crate::process::GitRepository;
use crate::sync::sync_paths;

/// The [`LfsChanges`] of an imported commit: for each, `+` or `-`, the path and a NUL byte.
const LFS_EXTENSION: &str = "git-lfs";
const POINTER_PREFIX: &str = "version https://git-lfs.github.com/spec/v1\n";
/// The limit of the pointer format.
const MAX_POINTER_BYTES: usize = 1024;

/// Whether git has a pointer in place of a path's content. It has each path at which a commit sets a pointer, and each
/// at which it only replaces a pointer with the content.
pub(crate) type LfsChanges = BTreeMap<Vec<u8>, bool>;

pub(crate) fn read_lfs_changes(header: &ManifestHeader) -> LfsChanges {
    let value = header
        .extensions
        .get(LFS_EXTENSION)
        .map_or(&[][..], Vec::as_slice);
    let entries = value.split_str("\0").filter_map(<[u8]>::split_first);
    entries
        .map(|(&sign, path)| (path.to_vec(), sign == b'+'))
        .collect()
}

pub(crate) fn write_lfs_changes(header: &mut ManifestHeader, changes: &LfsChanges) {
    for (path, &is_pointer) in changes {
        let value = header
            .extensions
            .entry(LFS_EXTENSION.to_owned())
            .or_default();
        value.push(if is_pointer { b'+' } else { b'-' });
        value.extend_from_slice(path);
        value.push(0);
    }
}

/// Returns whether `content` is a pointer of any form.
pub(crate) fn is_pointer(content: &[u8]) -> bool {
    content.len() < MAX_POINTER_BYTES && content.starts_with(POINTER_PREFIX.as_bytes())
}

/// Returns whether `git add` with Git LFS would replace `file` with a pointer.
pub(crate) fn needs_lfs_pointer(
    history: &History,
    attributes: &mut GitAttributes,
    tree: &Tree,
    path: &[u8],
    file: FileState,
) -> Result<bool> {
    if file.mode == Mode::Symlink || !attributes.uses_lfs(history, tree, path)? {
        return Ok(false);
    }
    if file.content.kind != Kind::Blob {
        return Ok(true);
    }
    let content = history.read_blob(file.content.id)?;
    Ok(!content.is_empty() && !is_pointer(&content))
}

/// Returns the files of `tree` that gain the attribute `filter=lfs` by its `changes` from `old_tree` if `uses_lfs`, and
/// otherwise those that lose it.
pub(crate) fn list_files_changing_filter(
    history: &History,
    attributes: &mut GitAttributes,
    [old_tree, tree]: [&Tree; 2],
    changes: &[Change],
    uses_lfs: bool,
) -> Result<Vec<(Vec<u8>, FileState)>> {
    let mut prefixes: Vec<&[u8]> = changes
        .iter()
        .filter_map(|change| change.path.strip_suffix(b".gitattributes"))
        .filter(|prefix| prefix.is_empty() || prefix.ends_with(b"/"))
        .collect();
    prefixes.sort_unstable();
    prefixes.dedup_by(|prefix, outer_prefix| prefix.starts_with(outer_prefix));
    let mut files = Vec::new();
    for prefix in prefixes {
        let directory = tree.iterate_files_from(prefix);
        for (path, file) in directory.take_while(|(path, _)| path.starts_with(prefix)) {
            if attributes.uses_lfs(history, old_tree, path)? != uses_lfs
                && attributes.uses_lfs(history, tree, path)? == uses_lfs
            {
                files.push((path.to_vec(), file));
            }
        }
    }
    Ok(files)
}

/// A pointer in the one form that follows from the content.
#[derive(PartialEq, Eq)]
pub struct Pointer {
    hash: [u8; 32],
    length: u64,
}

impl Pointer {
    /// Returns the pointer to `length` bytes with the hexadecimal SHA-256 `hash`.
    pub fn new(hash: &str, length: u64) -> Option<Self> {
        let hash = hex::FromHex::from_hex(hash).ok()?;
        Some(Self { hash, length })
    }

    pub(crate) fn format_hash(&self) -> String {
        hex::encode(self.hash)
    }

    pub(crate) fn parse(content: &[u8]) -> Option<Self> {
        let fields = content
            .to_str()
            .ok()?
            .strip_prefix(POINTER_PREFIX)?
            .strip_prefix("oid sha256:")?;
        let (hash, length) = fields.trim_end().split_once("\nsize ")?;
        let pointer = Self::new(hash, length.parse().ok()?)?;
        (pointer.to_string().as_bytes() == content).then_some(pointer)
    }
}

impl fmt::Display for Pointer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{POINTER_PREFIX}oid sha256:{}\nsize {}",
            self.format_hash(),
            self.length
        )
    }
}

/// The LFS objects of a git repository.
pub struct LfsStore {
    directory: PathBuf,
}

impl LfsStore {
    pub(crate) fn open(repository: &GitRepository<'_>) -> Result<Self> {
        let storage = repository.read_path(&[
            "config",
            "--type=path",
            "--default=lfs",
            "--get",
            "lfs.storage",
        ])?;
        Ok(Self {
            directory: repository.find_git_directory()?.join(storage),
        })
    }

    /// Sends the object of `pointer` to `sink`, if it is present.
    pub(crate) fn import_object(
        &self,
        pointer: &Pointer,
        history: &History,
        sink: &dyn RecordSink,
    ) -> Result<Option<Reference>> {
        let path = self.get_object_path(pointer);
        let Some(file) = allow_absence(File::open(&path))? else {
            return Ok(None);
        };
        let Some(content) = write_checked_file(pointer, file, history, sink)? else {
            let message = format!(
                "the Git LFS object {path:?} is damaged: its hash or size is not its pointer's"
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message).into());
        };
        Ok(Some(content))
    }

    /// Stores `content` as an object, and returns its pointer.
    pub(crate) fn export_object(&self, content: Reference, history: &History) -> Result<Pointer> {
        let temporary_directory = self.directory.join("tmp");
        fs::create_dir_all(&temporary_directory)?;
        let mut file =
            tempfile::Builder::new().make_in(temporary_directory, |path| File::create_new(path))?;
        let mut hasher = PointerHasher::default();
        for chunk in history.read_chunks(content)? {
            let chunk = chunk?;
            hasher.update(&chunk);
            file.write_all(&chunk)?;
        }
        file.as_file().sync_all()?;
        let pointer = hasher.finish();
        let path = self.get_object_path(&pointer);
        fs::create_dir_all(path.with_file_name(""))?;
        file.persist(&path).map_err(io::Error::from)?;
        sync_paths(
            path.ancestors()
                .skip(1)
                .take_while(|ancestor| ancestor.starts_with(&self.directory)),
        )?;
        Ok(pointer)
    }

    /// Returns the directory that contains `objects`. It need not exist.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns a pointer for each object, from the name and the size of its file.
    pub fn list_objects(&self) -> Result<Vec<Pointer>> {
        let directory = self.directory.join("objects");
        let mut pointers = Vec::new();
        if directory.try_exists()? {
            for entry in walkdir::WalkDir::new(directory).min_depth(3).max_depth(3) {
                let entry = entry.map_err(io::Error::from)?;
                let length = entry.metadata().map_err(io::Error::from)?.len();
                let pointer = Pointer::new(&entry.file_name().to_string_lossy(), length);
                pointers.extend(
                    pointer.filter(|pointer| self.get_object_path(pointer) == entry.path()),
                );
            }
        }
        Ok(pointers)
    }

    /// Returns whether the object of `pointer` has its hash and size.
    pub fn is_object_intact(&self, pointer: &Pointer) -> Result<bool> {
        let mut reader = HashingReader {
            source: File::open(self.get_object_path(pointer))?,
            hasher: PointerHasher::default(),
        };
        io::copy(&mut reader, &mut io::sink())?;
        Ok(reader.hasher.finish() == *pointer)
    }

    /// Returns the file of the object of `pointer`, which need not exist.
    pub fn get_object_path(&self, pointer: &Pointer) -> PathBuf {
        let name = pointer.format_hash();
        self.directory
            .join(format!("objects/{}/{}/{name}", &name[..2], &name[2..4]))
    }
}

/// Sends the file in `source` to `sink`, and returns it if it is the object of `pointer`.
pub(crate) fn write_checked_file(
    pointer: &Pointer,
    source: impl Read,
    history: &History,
    sink: &dyn RecordSink,
) -> Result<Option<Reference>> {
    let mut reader = HashingReader {
        source,
        hasher: PointerHasher::default(),
    };
    let content = history.write_file(&mut reader, None, sink)?;
    Ok((reader.hasher.finish() == *pointer).then_some(content))
}

pub(crate) fn compute_pointer(content: Reference, history: &History) -> Result<Pointer> {
    let mut hasher = PointerHasher::default();
    for chunk in history.read_chunks(content)? {
        hasher.update(&chunk?);
    }
    Ok(hasher.finish())
}

#[derive(Default)]
struct PointerHasher {
    hasher: Sha256,
    length: u64,
}

impl PointerHasher {
    fn update(&mut self, bytes: &[u8]) {
        self.hasher.update(bytes);
        self.length += bytes.len() as u64;
    }

    fn finish(self) -> Pointer {
        Pointer {
            hash: self.hasher.finalize().into(),
            length: self.length,
        }
    }
}

struct HashingReader<R> {
    source: R,
    hasher: PointerHasher,
}

impl<R: Read> Read for HashingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.source.read(buffer)?;
        self.hasher.update(&buffer[..length]);
        Ok(length)
    }
}
