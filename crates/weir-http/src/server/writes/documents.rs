//! The JSON forms of manifests and blobs, and their conversion to records.

use std::borrow::Cow;
use std::collections::HashSet;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use jiff::Timestamp;
use serde::Deserialize;
use weir_format::limits::MAX_JSON_BODY_BYTES;
use weir_format::{
    Artifact, Entry, FileState, FormatError, Id, Kind, Manifest, ManifestHeader, Mode, Record,
    Reference, unescape_path, validate_file_content,
};
use weir_history::{FileSplitter, HistoryError};
use weir_lib::{ApiResult, LocalQueries};
use weir_store::gate::Lookup;

use super::credentials::{SuspectContent, add_override_hint};
use super::deletions::{UncheckedDeletions, check_deletions, list_implied_deletions};
use super::finish_file;
use super::submodules::{check_unlisted_merges, merge_submodules};
use crate::server::landings::WrittenManifest;
use crate::server::request::create_input_error;

/// The body of `POST /v1/push`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PushDocument {
    #[serde(default)]
    pub blobs: Vec<BlobDocument>,
    #[serde(default)]
    pub manifests: Vec<ManifestDocument>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct BlobDocument {
    id: Option<Id>,
    text: Option<String>,
    base64: Option<String>,
}

/// The body of `POST /v1/manifests`. Unknown fields are refused: a misspelt `baseline` would otherwise store a
/// check-in that deletes every other file. `time` has no default, so that a retry gives the same id.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ManifestDocument {
    #[serde(default)]
    parents: Vec<Id>,
    baseline: Option<Baseline>,
    branch: String,
    #[serde(default)]
    closed: bool,
    author: String,
    time: Timestamp,
    message: String,
    entries: Vec<EntryDocument>,
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
enum Baseline {
    Manifest(Id),
    /// The entries change the first parent's tree. The hub chooses a baseline that keeps the chain short.
    Auto,
}

impl TryFrom<String> for Baseline {
    type Error = FormatError;

    fn try_from(text: String) -> Result<Self, FormatError> {
        if text == "auto" {
            Ok(Self::Auto)
        } else {
            text.parse().map(Self::Manifest)
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EntryDocument {
    path: String,
    mode: EntryMode,
    id: Option<Id>,
    kind: Option<ContentKind>,
    text: Option<String>,
    base64: Option<String>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum EntryMode {
    File,
    Executable,
    Symlink,
    Deleted,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum ContentKind {
    Blob,
    ChunkList,
}

/// The validated content of a request.
#[derive(Default)]
pub(crate) struct EncodedPush {
    /// One for each element of `blobs`.
    pub blob_references: Vec<Reference>,
    /// Blobs and chunk lists, including those within entries.
    pub content_records: Vec<Record>,
    /// One for each element of `manifests`.
    pub manifest_records: Vec<Record>,
    manifests: Vec<Manifest>,
    manifest_bytes: u64,
    unchecked_deletions: Vec<UncheckedDeletions>,
    /// The path and content of each entry that is no deletion.
    written_files: Vec<(Vec<u8>, Reference)>,
    suspect_content: SuspectContent,
}

impl EncodedPush {
    /// Validates and encodes a whole push. The error names the element.
    pub(crate) fn from_document(document: PushDocument, queries: &LocalQueries) -> ApiResult<Self> {
        let mut push = Self::default();
        for (index, blob) in document.blobs.iter().enumerate() {
            push.add_blob(blob)
                .map_err(|error| error.with_context(format!("blobs[{index}]")))?;
        }
        for (index, manifest) in document.manifests.into_iter().enumerate() {
            push.add_manifest(manifest, queries)
                .map_err(|error| error.with_context(format!("manifests[{index}]")))?;
        }
        push.check_manifests(queries).map(|()| push)
    }

    /// Validates and encodes a manifest, with the content in its entries.
    pub(crate) fn from_manifest(
        document: ManifestDocument,
        queries: &LocalQueries,
    ) -> ApiResult<Self> {
        let mut push = Self::default();
        push.add_manifest(document, queries)?;
        push.check_manifests(queries).map(|()| push)
    }

    fn check_manifests(&self, queries: &LocalQueries) -> ApiResult<()> {
        check_deletions(&self.unchecked_deletions, &self.manifests, queries)?;
        check_unlisted_merges(&self.manifests, queries)
    }

    /// Fails if the push adds a credential.
    pub(crate) fn check_credentials(&mut self, queries: &LocalQueries) -> ApiResult<()> {
        std::mem::take(&mut self.suspect_content)
            .check_push(&self.manifests, &self.written_files, queries)
            .map_err(add_override_hint)
    }

    pub(crate) fn list_manifests(&self) -> Vec<WrittenManifest> {
        let describe = |manifest: &Manifest| WrittenManifest {
            id: manifest.id(),
            branch: manifest.header().branch.clone(),
            closed: manifest.header().closed,
            parents: manifest.header().parents.clone(),
        };
        self.manifests.iter().map(describe).collect()
    }

    fn add_manifest(
        &mut self,
        document: ManifestDocument,
        queries: &LocalQueries,
    ) -> ApiResult<()> {
        let ManifestDocument {
            parents,
            baseline,
            branch,
            closed,
            author,
            time,
            message,
            entries,
        } = document;
        let time_microseconds = time.as_microsecond();
        let header = ManifestHeader {
            parents,
            closed,
            branch,
            author,
            time_microseconds,
            message,
            ..Default::default()
        };
        let mut files = Vec::with_capacity(entries.len());
        for (index, entry) in entries.iter().enumerate() {
            let file = self
                .add_entry(entry, queries)
                .map_err(|error| error.with_context(format!("entries[{index}]")))?;
            files.push((unescape_path(&entry.path), file));
        }
        if matches!(baseline, Some(Baseline::Auto)) {
            for &parent in &header.parents {
                let result = queries.require_visible(parent);
                result.map_err(|error| {
                    error.with_context("`\"baseline\": \"auto\"` needs visible parents")
                })?;
            }
            let paths = list_implied_deletions(&files, header.parents.first().copied(), queries)?;
            files.extend(paths.into_iter().map(|path| (path.into(), None)));
        }
        let deletions = entries
            .iter()
            .filter(|entry| matches!(entry.mode, EntryMode::Deleted) && entry.kind.is_none());
        let deleted_paths =
            Vec::from_iter(deletions.map(|entry| unescape_path(&entry.path).to_vec()));
        let has_chosen_baseline = matches!(baseline, Some(Baseline::Manifest(_)));
        let entries = files.iter().map(|(path, file)| Entry { path, file: *file });
        let manifest = match baseline {
            None => Manifest::build(&header, entries)?,
            Some(Baseline::Manifest(id)) => Manifest::build(
                &ManifestHeader {
                    baseline: Some(id),
                    ..header
                },
                entries,
            )?,
            Some(Baseline::Auto) => {
                let mut header = header;
                let first_parent = header.parents.first().copied();
                if header.parents.len() > 1 {
                    let base = queries.history().load_tree(first_parent)?;
                    let files = base.apply_changes(entries.clone())?;
                    header.extensions = merge_submodules(&header.parents, &files, queries)?;
                }
                queries
                    .history()
                    .build_manifest(header, first_parent, entries)?
            }
        };
        let record = Record::from_artifact(&Artifact::Manifest(manifest.clone()));
        // With an automatic baseline, a short document can become a manifest of the whole tree.
        self.manifest_bytes += u64::from(record.content_length);
        FormatError::check_limit(
            "total size of the manifests",
            self.manifest_bytes,
            MAX_JSON_BODY_BYTES,
        )?;
        if has_chosen_baseline && !deleted_paths.is_empty() {
            self.unchecked_deletions.push(UncheckedDeletions {
                manifest: manifest.clone(),
                paths: deleted_paths,
            });
        }
        self.manifest_records.push(record);
        self.manifests.push(manifest);
        Ok(())
    }

    /// Returns whether every manifest will be visible as soon as the push is in `store`.
    pub(crate) fn is_complete(&self, store: &impl Lookup) -> bool {
        let records = self.content_records.iter().chain(&self.manifest_records);
        let included: HashSet<Reference> = records.map(Record::reference).collect();
        let mut references = self.manifests.iter().flat_map(Manifest::references);
        references.all(|reference| included.contains(&reference) || store.is_complete(reference))
    }

    fn add_blob(&mut self, blob: &BlobDocument) -> ApiResult<()> {
        let content = decode_content(&blob.text, &blob.base64)?;
        let content =
            content.ok_or_else(|| create_input_error("a blob needs `text` or `base64`"))?;
        let reference = self.add_content(&content, blob.id)?;
        self.blob_references.push(reference);
        Ok(())
    }

    fn add_entry(
        &mut self,
        entry: &EntryDocument,
        queries: &LocalQueries,
    ) -> ApiResult<Option<FileState>> {
        let content = decode_content(&entry.text, &entry.base64)?;
        let mode = match entry.mode {
            EntryMode::File => Mode::File,
            EntryMode::Executable => Mode::Executable,
            EntryMode::Symlink => Mode::Symlink,
            EntryMode::Deleted if content.is_none() && entry.id.is_none() => return Ok(None),
            EntryMode::Deleted => {
                return Err(create_input_error(
                    "a deletion takes no `id`, `text` or `base64`",
                ));
            }
        };
        let path = unescape_path(&entry.path);
        let is_inline = content.is_some();
        if let Some(content) = &content {
            validate_file_content(&path, mode, content)?;
        }
        let content = match (content, entry.id, entry.kind) {
            (Some(content), expected_id, _) => self.add_content(&content, expected_id)?,
            (None, Some(id), None | Some(ContentKind::Blob)) => Reference {
                id,
                kind: Kind::Blob,
            },
            (None, Some(id), Some(ContentKind::ChunkList)) => Reference {
                id,
                kind: Kind::ChunkList,
            },
            (None, None, _) => {
                return Err(create_input_error("a file needs `id`, `text` or `base64`"));
            }
        };
        let file = FileState { mode, content };
        // Content that this hub lacks is checked when it lands.
        if !is_inline
            && let Err(HistoryError::Format(error)) = queries.history().validate_file(&path, file)
        {
            return Err(error.into());
        }
        self.written_files.push((path.to_vec(), content));
        Ok(Some(file))
    }

    fn add_content(&mut self, content: &[u8], expected_id: Option<Id>) -> ApiResult<Reference> {
        let (reference, records) = finish_file(FileSplitter::new(content.to_vec()))?;
        if let Some(expected) = expected_id.filter(|&expected| expected != reference.id) {
            return Err(FormatError::HashMismatch {
                expected,
                actual: reference.id,
            }
            .into());
        }
        self.content_records.extend(records);
        self.suspect_content.insert_if_suspect(reference, content);
        Ok(reference)
    }
}

fn decode_content<'a>(
    text: &'a Option<String>,
    base64: &Option<String>,
) -> ApiResult<Option<Cow<'a, [u8]>>> {
    match (text, base64) {
        (None, None) => Ok(None),
        (Some(text), None) => Ok(Some(text.as_bytes().into())),
        // The `base64` command and MIME encoders break their output into lines.
        (None, Some(base64)) => match STANDARD.decode(base64.replace(['\r', '\n'], "")) {
            Ok(content) => Ok(Some(content.into())),
            Err(error) => Err(create_input_error(format!("invalid `base64`: {error}"))),
        },
        (Some(_), Some(_)) => Err(create_input_error("give `text` or `base64`, not both")),
    }
}
