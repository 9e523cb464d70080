//! File operations in a git directory.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use weir_os::files::{allow_absence, start_writeback};

use crate::input::{open_regular_file, read_file};

/// The subdirectory with weir's own files, which git ignores.
pub(crate) const PRIVATE_DIRECTORY: &str = "weir";

/// A git directory. New files get its permissions, so they follow the umask of its creator and not a daemon's.
#[derive(Clone)]
pub(crate) struct Files {
    pub path: PathBuf,
    /// In a sandbox's tree, an object directory that only the daemon can write. It has the links to the shared packs.
    pub alternate_path: Option<PathBuf>,
    /// Starts the name of each temporary file. Threads that write at once need different ones.
    pub temporary_prefix: &'static str,
    mode: u32,
}

/// The result of [`Files::stage_file`].
pub(crate) struct StagedFile {
    file: File,
    path: PathBuf,
}

/// The result of [`StagedFile::sync_content`].
pub(crate) struct SyncedFile {
    path: PathBuf,
}

impl StagedFile {
    pub(crate) fn sync_content(self) -> io::Result<SyncedFile> {
        self.file.sync_data()?;
        Ok(SyncedFile { path: self.path })
    }
}

impl SyncedFile {
    /// Renames the file to `path`.
    pub(crate) fn replace_file(self, path: &Path) -> io::Result<()> {
        fs::rename(self.path, path)
    }
}

impl Files {
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        Ok(Self {
            path: path.to_owned(),
            alternate_path: None,
            temporary_prefix: "new",
            mode: fs::metadata(path)?.mode(),
        })
    }

    pub(crate) fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.path.join(name)
    }

    pub(crate) fn read_file(&self, name: impl AsRef<Path>) -> io::Result<Option<Vec<u8>>> {
        allow_absence(read_file(&self.join(name)))
    }

    /// Creates the directory `name` unless it exists. Its parent must exist.
    pub(crate) fn create_directory(&self, name: &str) -> io::Result<()> {
        self.create_directory_at(&self.join(name))
    }

    /// As [`Self::create_directory`], at any `path`.
    pub(crate) fn create_directory_at(&self, path: &Path) -> io::Result<()> {
        match fs::create_dir(path) {
            Ok(()) => fs::set_permissions(path, Permissions::from_mode(self.mode)),
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn get_temporary_path(&self, label: &str) -> PathBuf {
        self.join(format!(
            "{PRIVATE_DIRECTORY}/{}-{label}",
            self.temporary_prefix
        ))
    }

    /// Creates a file with a new inode. Each `label` has one path, so a crash leaks nothing.
    pub(crate) fn create_temporary_file(&self, label: &str) -> io::Result<(File, PathBuf)> {
        let path = self.get_temporary_path(label);
        delete_file(&path)?;
        let file = File::create_new(&path)?;
        file.set_permissions(Permissions::from_mode(self.mode & 0o666))?;
        Ok((file, path))
    }

    /// Writes `content` to a temporary file, and starts to write it to the disk.
    pub(crate) fn stage_file(&self, label: &str, content: &[u8]) -> io::Result<StagedFile> {
        let (mut file, path) = self.create_temporary_file(label)?;
        file.write_all(content)?;
        start_writeback(&file);
        Ok(StagedFile { file, path })
    }

    /// Replaces the file `name` atomically, after an fsync of `content`.
    pub(crate) fn replace_file(&self, name: impl AsRef<Path>, content: &[u8]) -> io::Result<()> {
        self.stage_file("file", content)?
            .sync_content()?
            .replace_file(&self.join(name))
    }

    /// Replaces the file `name` atomically. A power loss may leave it empty.
    pub(crate) fn replace_without_sync(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let (mut file, temporary_path) = self.create_temporary_file("file")?;
        file.write_all(content)?;
        swap_in_file(&temporary_path, &self.join(name))
    }

    /// Replaces the file `name` atomically with a link to `template_name`, which is made to hold `content`. Unlike a new
    /// file, that needs no block, and no write to the disk.
    pub(crate) fn replace_with_template(
        &self,
        name: &str,
        template_name: &str,
        content: &[u8],
    ) -> io::Result<()> {
        let (template_path, temporary_path) =
            (self.join(template_name), self.get_temporary_path("file"));
        // A tool may have overwritten an earlier link in place.
        let is_intact = |path| read_file(path).is_ok_and(|present| present == content);
        if !is_intact(&template_path) {
            self.replace_without_sync(template_name, content)?;
        }
        delete_file(&temporary_path)?;
        if fs::hard_link(template_path, &temporary_path).is_err() {
            self.create_temporary_file("file")?.0.write_all(content)?;
        }
        // ext4 writes any new content before this rename is durable.
        fs::rename(&temporary_path, self.join(name))?;
        // A rename between two links of one file does nothing.
        delete_file(&temporary_path)
    }

    /// Makes the file `name` hold `content`, or deletes it if that is empty.
    pub(crate) fn update_optional_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        if content.is_empty() {
            delete_file(&self.join(name))
        } else if self.read_file(name)?.as_deref() == Some(content) {
            Ok(())
        } else {
            self.replace_file(name, content)
        }
    }
}

/// Renames `source` to `destination`. ext4 would start to write the data at once in a rename that replaces another file.
pub(crate) fn swap_in_file(source: &Path, destination: &Path) -> io::Result<()> {
    renameat_with(CWD, source, CWD, destination, RenameFlags::EXCHANGE)
        .or_else(|_| fs::rename(source, destination))?;
    delete_file(source)
}

/// Deletes the file at `path`, if there is one.
pub(crate) fn delete_file(path: &Path) -> io::Result<()> {
    match allow_absence(fs::remove_file(path)) {
        Err(error) if error.kind() != ErrorKind::IsADirectory => Err(error),
        _ => Ok(()),
    }
}

/// Closes `files` on another thread, if one can be started. The last close of a deleted file frees its pages and blocks.
pub(crate) fn close_in_background(files: impl Send + 'static) {
    let _ = std::thread::Builder::new().spawn(move || drop(files));
}

/// Makes `destination` a hard link to `source`, or a durable copy with its mtime where no link is possible.
pub(crate) fn link_or_copy_file(source: &Path, destination: &Path) -> io::Result<()> {
    delete_file(destination)?;
    if fs::hard_link(source, destination).is_ok() {
        return Ok(());
    }
    let copy = copy_file(source, destination)?;
    copy.set_modified(source.metadata()?.modified()?)?;
    copy.sync_data()
}

/// Copies the content and the permissions of `source` to the new file `destination`, and returns that.
pub(crate) fn copy_file(source: &Path, destination: &Path) -> io::Result<File> {
    let mut source = open_regular_file(source)?;
    delete_file(destination)?;
    let mut copy = File::create_new(destination)?;
    copy.set_permissions(source.metadata()?.permissions())?;
    io::copy(&mut source, &mut copy).map(|_| copy)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn template_that_was_overwritten_through_a_link_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let files = Files::open(directory.path()).unwrap();
        files.create_directory(PRIVATE_DIRECTORY).unwrap();
        let install = || files.replace_with_template("HEAD", "weir/template", b"placeholder");
        install().and_then(|()| install()).unwrap();
        fs::write(files.join("HEAD"), "real").unwrap();
        link_or_copy_file(&files.join("HEAD"), &files.join("saved")).unwrap();
        install().unwrap();
        assert_eq!(fs::read(files.join("HEAD")).unwrap(), b"placeholder");
        assert_eq!(fs::read(files.join("saved")).unwrap(), b"real");
        assert_eq!(files.join(PRIVATE_DIRECTORY).read_dir().unwrap().count(), 1);
    }
}
