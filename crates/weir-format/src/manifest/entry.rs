//! One path of a manifest.

use serde::{Deserialize, Serialize};

use crate::codec::{Reader, write_bytes};
use crate::limits::MAX_PATH_BYTES;
use crate::name::make_path_error;
use crate::{FormatError, Kind, Reference};

/// The type of a file. The content of a symlink is its target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Mode {
    /// A regular file.
    File = 1,
    /// A regular file that may be executed.
    Executable = 2,
    /// A symbolic link.
    Symlink = 3,
}

/// What a tree holds at one path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileState {
    /// The type of the file.
    pub mode: Mode,
    /// A blob, or a chunk list unless `mode` is [`Mode::Symlink`].
    pub content: Reference,
}

/// A path with its file, or with `None` for a deletion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    /// Relative to the root of the tree, with `/` between components.
    pub path: &'a [u8],
    /// The file at `path`, or `None` to delete it.
    pub file: Option<FileState>,
}

impl<'a> Entry<'a> {
    /// Appends the entry's canonical encoding. The path is not validated.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        write_bytes(output, self.path);
        match self.file {
            None => output.push(0),
            Some(FileState { mode, content }) => {
                output.push(mode as u8 | (content.kind as u8) << 2);
                output.extend_from_slice(&content.id.0);
            }
        }
    }

    /// Reads what [`Entry::write_to`] wrote. The path is not validated.
    #[inline]
    pub fn read_from(reader: &mut Reader<'a>) -> Result<Self, FormatError> {
        let path = reader.read_bytes("path length", MAX_PATH_BYTES)?;
        let (mode, kind) = match reader.read_byte("entry mode")? {
            0 => return Ok(Self { path, file: None }),
            1 => (Mode::File, Kind::Blob),
            2 => (Mode::Executable, Kind::Blob),
            3 => (Mode::Symlink, Kind::Blob),
            5 => (Mode::File, Kind::ChunkList),
            6 => (Mode::Executable, Kind::ChunkList),
            _ => {
                return Err(make_path_error(
                    path,
                    "a file must be a blob or a chunk list, and a symlink a blob",
                ));
            }
        };
        let content = Reference {
            kind,
            id: reader.read_id("entry id")?,
        };
        Ok(Self {
            path,
            file: Some(FileState { mode, content }),
        })
    }
}
