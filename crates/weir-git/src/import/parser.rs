//! The commands of a fast-import stream.

use std::collections::HashMap;
use std::io::BufRead;

use bstr::ByteSlice;
use weir_format::limits::MAX_EXTENSION_VALUE_BYTES;
use weir_format::{FileState, Id, Mode, Reference, escape_path, validate_path};
use weir_history::RecordSink;

use super::blobs::{BlobWriter, LfsObject};
use super::{Commit, ImportOptions, Item, Operation, ParsedStream, Revision};
use crate::commit::{CommitText, is_git_id, parse_identity_time, skip_ref_manifests};
use crate::export::list_branch_heads;
use crate::lfs::LfsStore;
use crate::stream::{EntryMode, StreamReader, parse_mark, parse_mode, parse_path, parse_path_pair};
use crate::tags::TAG_PREFIX;
use crate::{Bridge, GitError, Result, Warning, WarningKind};

/// What a mark names.
#[derive(Clone, Copy)]
enum Object {
    File(Reference),
    Commit(Revision),
    /// A tag of something other than a commit, or a commit of notes.
    Skipped,
}

/// The optional `from` line of a commit or a reset.
enum FromLine {
    Absent,
    /// The null id, which deletes the ref.
    Null,
    Object(Object),
}

/// Who wrote a stream.
#[derive(Clone, Copy)]
pub(super) enum StreamSource<'a> {
    User,
    /// git wrote it for this import, so its line numbers mean nothing to the user.
    Repository {
        /// The manifests of the commits that the stream leaves out.
        known_ids: &'a HashMap<String, Id>,
        lfs_store: &'a LfsStore,
    },
}

pub(super) struct Parser<'a> {
    bridge: Bridge<'a>,
    reader: StreamReader<'a>,
    blobs: BlobWriter<'a>,
    marks: HashMap<u64, Object>,
    options: &'a ImportOptions<'a>,
    stream: ParsedStream,
    /// The `original-oid` of the commit that is being parsed, in a repository's stream.
    current_git_id: Option<String>,
    source: StreamSource<'a>,
}

impl<'a> Parser<'a> {
    pub(super) fn new(
        bridge: Bridge<'a>,
        input: &'a mut dyn BufRead,
        sink: &'a dyn RecordSink,
        source: StreamSource<'a>,
        options: &'a ImportOptions<'a>,
    ) -> Self {
        let (lfs_store, known_ids) = match source {
            StreamSource::User => (None, Vec::new()),
            StreamSource::Repository {
                lfs_store,
                known_ids,
            } => (Some(lfs_store), known_ids.values().copied().collect()),
        };
        let checked_parents = options.refuse_credentials.then_some(known_ids);
        Self {
            bridge,
            reader: StreamReader::new(input),
            blobs: BlobWriter::new(bridge, sink, lfs_store, checked_parents),
            marks: HashMap::new(),
            options,
            source,
            stream: ParsedStream::default(),
            current_git_id: None,
        }
    }

    pub(super) fn parse_stream(mut self) -> Result<ParsedStream> {
        match (self.parse_commands(), self.current_git_id) {
            (Ok(()), _) => {
                self.blobs.write_batch()?;
                Ok(self.stream)
            }
            (Err(GitError::Stream { reason, .. }), Some(git_id)) => {
                Err(GitError::Commit { git_id, reason })
            }
            (Err(error), _) => Err(error),
        }
    }

    fn reads_repository(&self) -> bool {
        matches!(self.source, StreamSource::Repository { .. })
    }

    fn parse_commands(&mut self) -> Result<()> {
        let mut needs_done = false;
        while let Some(line) = self.reader.read_line()? {
            let (command, argument) = line.split_once_str(" ").unwrap_or((&line, b""));
            match (command, argument) {
                (b"" | b"checkpoint" | b"progress" | b"option", _) => {}
                (b"done", _) => return Ok(()),
                (b"feature", b"done") => needs_done = true,
                (
                    b"feature",
                    b"date-format=raw" | b"date-format=raw-permissive" | b"force" | b"notes",
                ) => {}
                (b"blob", _) => self.parse_blob()?,
                (b"commit", _) => self.parse_commit(decode_ref_name(argument))?,
                (b"tag", _) => self.parse_tag(&decode_ref_name(argument))?,
                (b"reset", _) => self.parse_reset(decode_ref_name(argument))?,
                (b"alias", _) => {
                    let mark = self.parse_optional_mark()?;
                    let target = self.reader.read_required("to ")?;
                    let object = self.resolve_object(&target)?;
                    self.marks.extend(mark.map(|mark| (mark, object)));
                }
                _ => {
                    let line = line[..line.len().min(80)].as_bstr();
                    return Err(self
                        .reader
                        .make_error(format!("the command {line:?} is not supported")));
                }
            }
        }
        if needs_done {
            Err(self
                .reader
                .make_error("the stream is cut off before `done`"))
        } else if !self.options.allow_missing_done {
            Err(GitError::MissingDone)
        } else {
            Ok(())
        }
    }

    fn parse_blob(&mut self) -> Result<()> {
        let mark = self.parse_optional_mark()?;
        self.reader.read_prefixed("original-oid ")?;
        let content = self
            .reader
            .stream_data(|source, length| self.blobs.read_file(source, length))?;
        self.marks
            .extend(mark.map(|mark| (mark, Object::File(content))));
        Ok(())
    }

    fn parse_tag(&mut self, name: &str) -> Result<()> {
        let mark = self.parse_optional_mark()?;
        let target = self.reader.read_required("from ")?;
        let target = if self.reads_repository() && parse_mark(&target).is_none_or(|mark| mark == 0)
        {
            Object::Skipped
        } else {
            self.resolve_object(&target)?
        };
        self.reader.read_prefixed("original-oid ")?;
        let mut text = CommitText::default();
        text.append_header("tag", name.as_bytes());
        if let Some(tagger) = self.reader.read_prefixed("tagger ")? {
            text.append_header("tagger", &tagger);
        }
        let message = self.reader.read_data(MAX_EXTENSION_VALUE_BYTES)?;
        self.marks.extend(mark.map(|mark| (mark, target)));
        let ref_name = format!("{TAG_PREFIX}{name}");
        let annotation = [&text.headers, &b"\n"[..], &message].concat();
        self.stream.annotations.insert(ref_name.clone(), annotation);
        self.stream.refs.insert(ref_name, target.to_revision());
        Ok(())
    }

    fn parse_reset(&mut self, ref_name: String) -> Result<()> {
        self.stream.annotations.remove(&ref_name);
        match self.parse_from()? {
            FromLine::Object(object) => self.stream.refs.insert(ref_name, object.to_revision()),
            FromLine::Absent | FromLine::Null => self.stream.refs.remove(&ref_name),
        };
        Ok(())
    }

    fn parse_commit(&mut self, ref_name: String) -> Result<()> {
        let line_number = self.reader.get_line_number();
        let mark = self.parse_optional_mark()?;
        let claimed_id = self.reader.read_prefixed("original-oid ")?;
        self.current_git_id = match self.source {
            StreamSource::User => None,
            StreamSource::Repository { .. } => claimed_id.map(|id| id.to_str_lossy().into()),
        };
        let text = self.parse_commit_text()?;
        let first_parent = match self.parse_from()? {
            FromLine::Object(object) => Some(object),
            FromLine::Null => None,
            FromLine::Absent => self
                .stream
                .refs
                .get(&ref_name)
                .copied()
                .flatten()
                .map(Object::Commit),
        };
        let mut parents = Vec::from_iter(first_parent);
        while let Some(name) = self.reader.read_prefixed("merge ")? {
            parents.push(self.resolve_object(&name)?);
        }
        // Without a first parent, the tree starts empty even if there are other parents.
        let mut operations = Vec::from_iter(
            first_parent
                .is_none()
                .then_some((line_number, Operation::DeleteAll)),
        );
        while self.parse_operation(&mut operations)? {}
        let (lfs_paths, absent_lfs_paths) = self.replace_lfs_pointers(&mut operations);

        let object = if ref_name.starts_with("refs/notes/") {
            Object::Skipped
        } else {
            let parents = parents
                .into_iter()
                .map(Object::to_revision)
                .collect::<Option<_>>();
            let parents = parents
                .ok_or_else(|| GitError::at_line(line_number, "a parent is not a commit"))?;
            let git_id = self.current_git_id.clone();
            let ref_name = ref_name.clone();
            self.stream.commits.push(Commit {
                line_number,
                git_id,
                irregular_trees: None,
                ref_name,
                text,
                parents,
                operations,
                lfs_paths,
                absent_lfs_paths,
            });
            Object::Commit(Revision::Parsed(self.stream.commits.len() - 1))
        };
        self.current_git_id = None;
        self.marks.extend(mark.map(|mark| (mark, object)));
        self.stream.refs.insert(ref_name, object.to_revision());
        (self.bridge.report_progress)(self.stream.commits.len() as u64)?;
        Ok(())
    }

    /// Replaces each Git LFS pointer whose object is present with that object, and returns their paths, and
    /// those of the pointers whose objects are absent.
    fn replace_lfs_pointers(
        &mut self,
        operations: &mut [(u64, Operation)],
    ) -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
        let (mut paths, mut absent_paths) = (Vec::new(), Vec::new());
        for (_, operation) in operations {
            let Operation::Set(path, Item::File(file)) = operation else {
                continue;
            };
            if file.mode == Mode::Symlink {
                continue;
            }
            match self.blobs.find_lfs_object(file.content) {
                Some(LfsObject::Stored(content)) => {
                    file.content = content;
                    paths.push(path.clone());
                }
                Some(object) => {
                    if matches!(object, LfsObject::Absent) {
                        absent_paths.push(path.clone());
                    }
                    let message = "a version is stored as its Git LFS pointer, because the source lacks its content";
                    self.stream.warnings.insert(Warning::new(
                        WarningKind::Lfs,
                        escape_path(path),
                        message,
                    ));
                }
                None => {}
            }
        }
        (paths, absent_paths)
    }

    fn parse_commit_text(&mut self) -> Result<CommitText> {
        let author = self
            .reader
            .read_prefixed("author ")?
            .map(|author| self.check_identity(author))
            .transpose()?;
        let committer = self
            .reader
            .read_required("committer ")
            .and_then(|committer| self.check_identity(committer))?;
        let mut text = CommitText::default();
        text.append_header("author", author.as_ref().unwrap_or(&committer));
        text.append_header("committer", &committer);
        let mut signatures = CommitText::default();
        loop {
            if let Some(encoding) = self.reader.read_prefixed("encoding ")? {
                text.append_header("encoding", &encoding);
            } else if let Some(algorithm) = self.reader.read_prefixed("gpgsig ")? {
                let name = if algorithm.starts_with(b"sha256") {
                    "gpgsig-sha256"
                } else {
                    "gpgsig"
                };
                signatures.append_header(name, &self.reader.read_data(MAX_EXTENSION_VALUE_BYTES)?);
            } else {
                text.headers.extend(signatures.headers);
                text.message = self.reader.read_data(MAX_EXTENSION_VALUE_BYTES)?;
                return Ok(text);
            }
        }
    }

    /// Returns the identity as git would store it. A repository's commits are kept in any form.
    fn check_identity(&self, mut identity: Vec<u8>) -> Result<Vec<u8>> {
        if identity.starts_with(b"<") {
            identity.insert(0, b' ');
        }
        if self.reads_repository() || parse_identity_time(&identity).is_some() {
            return Ok(identity);
        }
        Err(self.reader.make_error(format!(
            "expected `NAME <EMAIL> SECONDS ZONE`, found {:?}",
            identity.as_bstr()
        )))
    }

    /// Parses the next line if it is a file command, and returns whether it was.
    fn parse_operation(&mut self, operations: &mut Vec<(u64, Operation)>) -> Result<bool> {
        let operation = if let Some(text) = self.reader.read_prefixed("M ")? {
            self.parse_modification(&text)?
        } else if let Some(text) = self.reader.read_prefixed("D ")? {
            Operation::Delete(self.check_syntax(parse_path(&text))?)
        } else if let Some(text) = self.reader.read_prefixed("C ")? {
            let (source, target) = self.check_syntax(parse_path_pair(&text))?;
            Operation::Copy {
                source,
                target,
                is_rename: false,
            }
        } else if let Some(text) = self.reader.read_prefixed("R ")? {
            let (source, target) = self.check_syntax(parse_path_pair(&text))?;
            Operation::Copy {
                source,
                target,
                is_rename: true,
            }
        } else if self.reader.read_prefixed("deleteall")?.is_some() {
            Operation::DeleteAll
        } else if let Some(text) = self.reader.read_prefixed("N ")? {
            // The ref that holds the notes is reported.
            if text.starts_with(b"inline ") {
                self.reader.read_data(MAX_EXTENSION_VALUE_BYTES)?;
            }
            return Ok(true);
        } else {
            return Ok(false);
        };
        operations.push((self.reader.get_line_number(), operation));
        Ok(true)
    }

    fn parse_modification(&mut self, text: &[u8]) -> Result<Operation> {
        let [mode, source, path] = text.splitn_str(3, " ").collect::<Vec<_>>()[..] else {
            return Err(self.reader.make_error("expected `M MODE DATA PATH`"));
        };
        let mode = self.check_syntax(parse_mode(mode))?;
        let path = self.check_syntax(parse_path(path))?;
        validate_path(&path).map_err(|error| self.reader.make_error(error))?;
        let content = match (
            mode,
            parse_mark(source).and_then(|mark| self.marks.get(&mark)),
        ) {
            (EntryMode::Submodule, _) if is_git_id(source) => {
                return Ok(Operation::Set(
                    path,
                    Item::Submodule(source.to_str_lossy().to_lowercase()),
                ));
            }
            (EntryMode::File(mode), Some(&Object::File(content))) => FileState { mode, content },
            (EntryMode::File(mode), _) if source == b"inline" => {
                let content = self
                    .reader
                    .stream_data(|source, length| self.blobs.read_file(source, length))?;
                FileState { mode, content }
            }
            _ => {
                return Err(self.reader.make_error(format!(
                    "{:?} is not a blob of this stream",
                    source.as_bstr()
                )));
            }
        };
        self.blobs.assign_path(content.content, &path)?;
        Ok(Operation::Set(path, Item::File(content)))
    }

    fn parse_optional_mark(&mut self) -> Result<Option<u64>> {
        let Some(text) = self.reader.read_prefixed("mark ")? else {
            return Ok(None);
        };
        parse_mark(&text)
            .map(Some)
            .ok_or_else(|| self.reader.make_error("expected `mark :NUMBER`"))
    }

    fn parse_from(&mut self) -> Result<FromLine> {
        Ok(match self.reader.read_prefixed("from ")? {
            None => FromLine::Absent,
            Some(name) if is_git_id(&name) && name.iter().all(|&digit| digit == b'0') => {
                FromLine::Null
            }
            Some(name) => FromLine::Object(self.resolve_object(&name)?),
        })
    }

    /// Resolves a mark, a ref of the stream, the id of a commit imported earlier, or a branch of the repository.
    fn resolve_object(&mut self, name: &[u8]) -> Result<Object> {
        let text = decode_ref_name(name);
        let object = if let Some(mark) = parse_mark(name) {
            self.marks.get(&mark).copied()
        } else if let Some(target) = self.stream.refs.get(&text) {
            Some(target.map_or(Object::Skipped, Object::Commit))
        } else if is_git_id(name) {
            let id = match self.source {
                StreamSource::Repository { known_ids, .. } => known_ids.get(&text).copied(),
                StreamSource::User => self
                    .bridge
                    .store
                    .find_imported(std::slice::from_ref(&text))?[0],
            };
            id.map(|id| Object::Commit(Revision::Existing(id)))
        } else if let Some(branch) = text.trim_end_matches("^0").strip_prefix("refs/heads/") {
            let head = match list_branch_heads(&self.bridge, &[branch.to_owned()]) {
                Err(GitError::UnknownBranch(_)) => None,
                result => result?.get(branch).map(|heads| heads[0]),
            };
            let id = head
                .map(|head| skip_ref_manifests(self.bridge.history, head))
                .transpose()?;
            id.map(|id| Object::Commit(Revision::Existing(id)))
        } else {
            None
        };
        object.ok_or_else(|| {
            self.reader.make_error(format!(
                "{text:?} names nothing in this stream or repository"
            ))
        })
    }

    fn check_syntax<T>(&self, result: Result<T, String>) -> Result<T> {
        result.map_err(|reason| self.reader.make_error(reason))
    }
}

impl Object {
    fn to_revision(self) -> Option<Revision> {
        if let Self::Commit(revision) = self {
            Some(revision)
        } else {
            None
        }
    }
}

/// Returns a ref name as text. A byte that is not UTF-8 becomes `%XX`, so distinct names stay distinct.
pub(super) fn decode_ref_name(name: &[u8]) -> String {
    let mut text = String::new();
    for chunk in <[u8]>::utf8_chunks(name) {
        text += chunk.valid();
        text.extend(chunk.invalid().iter().map(|byte| format!("%{byte:02X}")));
    }
    text
}
