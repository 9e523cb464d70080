//! The untracked paths for which the ignore rules do not decide (journal/design/what-a-commit-takes.md).

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};

use weir_format::codec::{Reader, write_bytes};
use weir_format::path::iterate_ancestors;
use weir_os::files::{allow_absence, replace_file, sync_directory};

use crate::error::IoContext;
use crate::frame::{encode_frame, read_frame};
use crate::{Error, Result};

const FILE_NAME: &str = "exceptions";
/// It doubles as the format version.
const CHECKSUM_SEED: u64 = u64::from_le_bytes(*b"WEIREXC1");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exception {
    /// The file or directory was ignored until an update changed the rules.
    Excluded,
    /// `restore` wrote the file from a manifest that tracks it.
    Included,
}

/// Every change is durable when its method returns.
pub(crate) struct IgnoreExceptions {
    directory: PathBuf,
    /// Whether changes stay in memory.
    pub(crate) is_read_only: bool,
    by_path: BTreeMap<Vec<u8>, Exception>,
}

impl IgnoreExceptions {
    pub(crate) fn load(state_directory: &Path) -> Result<Self> {
        let path = state_directory.join(FILE_NAME);
        let by_path = match allow_absence(std::fs::read(&path)).at_path("read", &path)? {
            Some(bytes) => decode_exceptions(&bytes).ok_or(Error::DamagedState(path))?,
            None => BTreeMap::new(),
        };
        Ok(Self {
            is_read_only: false,
            directory: state_directory.to_owned(),
            by_path,
        })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.by_path.is_empty()
    }

    pub(crate) fn iterate_paths(&self, kind: Exception) -> impl Iterator<Item = &Vec<u8>> {
        let entries = self
            .by_path
            .iter()
            .filter(move |&(_, &exception)| exception == kind);
        entries.map(|(path, _)| path)
    }

    /// Returns the innermost exception at or above `path`, and its path.
    pub(crate) fn find_exception<'a>(&self, path: &'a [u8]) -> Option<(&'a [u8], Exception)> {
        if self.by_path.is_empty() {
            return None;
        }
        let mut paths = iterate_ancestors(path).chain([path]).rev();
        paths.find_map(|path| Some((path, *self.by_path.get(path)?)))
    }

    pub(crate) fn insert_paths(&mut self, paths: Vec<Vec<u8>>, exception: Exception) -> Result<()> {
        if paths.is_empty() {
            return Ok(());
        }
        let mut by_path = self.by_path.clone();
        by_path.extend(paths.into_iter().map(|path| (path, exception)));
        self.save(by_path)
    }

    pub(crate) fn retain_paths(&mut self, should_keep: impl Fn(&[u8]) -> bool) -> Result<()> {
        if self.by_path.keys().all(|path| should_keep(path)) {
            return Ok(());
        }
        let mut by_path = self.by_path.clone();
        by_path.retain(|path, _| should_keep(path));
        self.save(by_path)
    }

    fn save(&mut self, by_path: BTreeMap<Vec<u8>, Exception>) -> Result<()> {
        if self.is_read_only {
            self.by_path = by_path;
            return Ok(());
        }
        let mut body = Vec::new();
        for (path, &exception) in &by_path {
            write_bytes(&mut body, path);
            body.push(u8::from(exception == Exception::Included));
        }
        let (frame, _) = encode_frame(&body, CHECKSUM_SEED);
        let path = self.directory.join(FILE_NAME);
        replace_file(&path, &path.with_extension("new"), 0o666, |file| {
            file.write_all(&frame)
        })
        .and_then(|()| sync_directory(&self.directory))
        .at_path("write", &path)?;
        self.by_path = by_path;
        Ok(())
    }
}

fn decode_exceptions(bytes: &[u8]) -> Option<BTreeMap<Vec<u8>, Exception>> {
    let mut reader = Reader::new(read_frame(&mut Reader::new(bytes), CHECKSUM_SEED)?.0);
    let mut by_path = BTreeMap::new();
    while !reader.is_empty() {
        let path = reader.read_bytes("path", usize::MAX).ok()?.to_vec();
        let exception = match reader.read_byte("exception").ok()? {
            0 => Exception::Excluded,
            _ => Exception::Included,
        };
        by_path.insert(path, exception);
    }
    Some(by_path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_innermost_exception_applies_after_a_reload() {
        let directory = tempfile::tempdir().unwrap();
        let mut exceptions = IgnoreExceptions::load(directory.path()).unwrap();
        exceptions
            .insert_paths(vec![b"a".into(), b"b".into()], Exception::Excluded)
            .unwrap();
        exceptions
            .insert_paths(vec![b"a/kept".into()], Exception::Included)
            .unwrap();
        exceptions.retain_paths(|path| path != b"b").unwrap();

        let exceptions = IgnoreExceptions::load(directory.path()).unwrap();
        assert_eq!(
            exceptions.find_exception(b"a/other"),
            Some((&b"a"[..], Exception::Excluded))
        );
        assert_eq!(
            exceptions.find_exception(b"a/kept"),
            Some((&b"a/kept"[..], Exception::Included))
        );
        assert_eq!(exceptions.find_exception(b"b"), None);
    }
}
