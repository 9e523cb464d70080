//! A tree as a tar stream, in bounded memory.

use std::iter;

use bytes::Bytes;
use tar::{EntryType, Header};
use weir_format::limits::MAX_PATH_BYTES;
use weir_format::{FileState, Id, Kind, Mode, escape_path};
use weir_history::{ContentChunks, History, Tree};
use weir_lib::{ApiError, ApiResult, ErrorCode, LocalQueries};

const BLOCK_BYTES: usize = 512;
/// The size of the name and link name fields of a header.
const NAME_FIELD_BYTES: usize = 100;
/// A piece ends once it has this size, which amortizes the hand-over between threads.
const PIECE_BYTES: usize = 1 << 20;

/// Yields the pieces of a GNU tar archive. Its bytes depend only on the manifest: files are in path order, with
/// the manifest's time and owner 0. Directories are implied.
pub(super) struct Archive {
    history: History,
    tree: Tree,
    time_seconds: u64,
    /// The first file that has not been started, or `None` once the end marker has been written.
    next_path: Option<Vec<u8>>,
    /// The rest of a chunked file, with the file's length.
    open_file: Option<(ContentChunks, u64)>,
}

impl Archive {
    /// Starts the archive of a visible manifest.
    pub(super) fn new(queries: &LocalQueries, manifest_id: Id) -> ApiResult<Self> {
        let time_seconds = queries
            .describe_manifest(manifest_id)?
            .time
            .as_second()
            .max(0)
            .cast_unsigned();
        let (history, tree) = (queries.history().clone(), queries.load_tree(manifest_id)?);
        // An error within the stream would look like a broken connection, which a client retries.
        for (path, file) in tree.iterate_files() {
            if file.mode == Mode::Symlink && history.read_blob(file.content.id)?.contains(&0) {
                let message = format!(
                    "{}: tar cannot hold a symlink target with a NUL byte",
                    escape_path(path)
                );
                return Err(ApiError::new(ErrorCode::InvalidPath, message));
            }
        }
        Ok(Self {
            history,
            tree,
            time_seconds,
            next_path: Some(Vec::new()),
            open_file: None,
        })
    }

    fn read_piece(&mut self) -> ApiResult<Option<Bytes>> {
        let mut piece = Vec::new();
        if let Some((chunks, length)) = &mut self.open_file {
            if let Some(chunk) = chunks.next() {
                return Ok(Some(chunk?));
            }
            write_padding(&mut piece, *length);
            self.open_file = None;
        }
        let Some(start_path) = self.next_path.take() else {
            return Ok(None);
        };
        piece.reserve(PIECE_BYTES + PIECE_BYTES / 4);
        for (path, file) in self.tree.clone().iterate_files_from(&start_path) {
            if piece.len() >= PIECE_BYTES || self.open_file.is_some() {
                self.next_path = Some(path.to_vec());
                return Ok(Some(piece.into()));
            }
            self.start_file(&mut piece, path, file)
                .map_err(|error| error.with_context(escape_path(path)))?;
        }
        if self.open_file.is_some() {
            // No valid path sorts after this one, so the next listing writes only the end marker.
            self.next_path = Some(vec![u8::MAX; MAX_PATH_BYTES + 1]);
        } else {
            piece.extend([0; 2 * BLOCK_BYTES]);
        }
        Ok(Some(piece.into()))
    }

    /// Writes the file's header, and its content unless it is chunked.
    fn start_file(&mut self, output: &mut Vec<u8>, path: &[u8], file: FileState) -> ApiResult<()> {
        let mut header = Header::new_gnu();
        header.set_mtime(self.time_seconds);
        header.set_mode(if file.mode == Mode::File {
            0o644
        } else {
            0o755
        });
        header.as_old_mut().name = write_name(output, EntryType::GNULongName, path);
        if file.content.kind == Kind::ChunkList {
            let length = self.history.compute_content_length(file.content)?;
            write_header(output, header, EntryType::Regular, length);
            self.open_file = Some((self.history.read_chunks(file.content)?, length));
            return Ok(());
        }
        let content = self.history.read_blob(file.content.id)?;
        if file.mode != Mode::Symlink {
            write_entry(output, header, EntryType::Regular, &content);
        } else {
            header.as_old_mut().linkname = write_name(output, EntryType::GNULongLink, &content);
            write_entry(output, header, EntryType::Symlink, &[]);
        }
        Ok(())
    }
}

impl Iterator for Archive {
    type Item = ApiResult<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_piece().transpose()
    }
}

/// Returns the header field for `name`, and writes an extension entry of `entry_type` if the name does not fit.
/// `tar::Builder` is not used because it normalizes symlink targets and cannot be suspended within a file.
fn write_name(output: &mut Vec<u8>, entry_type: EntryType, name: &[u8]) -> [u8; NAME_FIELD_BYTES] {
    let to_field = |name: &[u8]| std::array::from_fn(|index| name.get(index).copied().unwrap_or(0));
    if name.len() > NAME_FIELD_BYTES {
        let mut header = Header::new_gnu();
        header.as_old_mut().name = to_field(b"././@LongLink");
        header.set_mode(0o644);
        write_entry(output, header, entry_type, &[name, b"\0"].concat());
    }
    to_field(name)
}

fn write_entry(output: &mut Vec<u8>, header: Header, entry_type: EntryType, content: &[u8]) {
    write_header(output, header, entry_type, content.len() as u64);
    output.extend_from_slice(content);
    write_padding(output, content.len() as u64);
}

fn write_header(
    output: &mut Vec<u8>,
    mut header: Header,
    entry_type: EntryType,
    content_length: u64,
) {
    header.set_entry_type(entry_type);
    header.set_size(content_length);
    header.set_uid(0);
    header.set_gid(0);
    header.set_cksum();
    output.extend_from_slice(header.as_bytes());
}

fn write_padding(output: &mut Vec<u8>, content_length: u64) {
    let padding_length = content_length.next_multiple_of(BLOCK_BYTES as u64) - content_length;
    output.extend(iter::repeat_n(0, padding_length as usize));
}
