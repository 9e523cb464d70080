//! Properties of the parsers that a merge runs on what clients wrote: a merge's record of its edits, and `.gitattributes`.
//! The leader runs them too, so no such input may make a merge panic or fail.

use std::sync::Arc;

use weir_format::{Entry, FileState, Id, ManifestHeader, Mode};
use weir_history::{History, MemoryRepository, MergeRequest, RecordSink, TreeMerge};

const MERGE_EDITS_EXTENSION: &str = "merge-edits";
const TEXT_PATH: &str = "directory/text";

struct Repository {
    artifacts: Arc<MemoryRepository>,
    history: History,
}

impl Repository {
    fn new() -> Self {
        let (artifacts, history) = MemoryRepository::create_with_history();
        Self { artifacts, history }
    }

    /// Commits `files`, sorted by path, on the first of `parents`. A merge gets `record`, or else its true one.
    fn commit(&self, parents: &[Id], files: &[(&str, &[u8])], record: Option<&[u8]>) -> Id {
        let write_file = |content: &[u8]| {
            let content =
                self.history
                    .write_content(content.to_vec().into(), None, &*self.artifacts);
            FileState {
                mode: Mode::File,
                content: content.expect("the content is small"),
            }
        };
        let entries: Vec<_> = files
            .iter()
            .map(|(path, content)| Entry {
                path: path.as_bytes(),
                file: Some(write_file(content)),
            })
            .collect();
        let mut header = ManifestHeader {
            parents: parents.to_vec(),
            branch: "main".to_owned(),
            ..ManifestHeader::default()
        };
        let manifest = if let Some(record) = record {
            header
                .extensions
                .insert(MERGE_EDITS_EXTENSION.to_owned(), record.to_vec());
            self.history
                .build_manifest(header, parents.first().copied(), entries)
        } else {
            self.history
                .build_resolved_manifest(header, parents.first().copied(), entries)
        };
        let manifest = manifest.expect("the manifest is valid");
        self.artifacts
            .write_manifest(&manifest)
            .expect("memory never fails");
        manifest.id()
    }

    fn merge(&self, ours: Id, theirs: Id) -> TreeMerge {
        let request = MergeRequest {
            ours,
            others: &[theirs],
            keep_all_parents: false,
        };
        self.history
            .merge(request, &*self.artifacts)
            .expect("the history is complete")
            .tree
    }

    /// Returns the content that `merge` gives `path`, if it changes that.
    fn read_change(&self, merge: &TreeMerge, path: &str) -> Option<Vec<u8>> {
        let file = merge
            .changes
            .iter()
            .find(|change| change.path == path.as_bytes())?
            .new?;
        Some(
            self.history
                .read_content(file.content, usize::MAX)
                .expect("merged content is stored")?
                .to_vec(),
        )
    }

    /// Commits two sides that conflict in one file.
    fn commit_conflicting_sides(&self) -> [Id; 2] {
        let root = self.commit(
            &[],
            &[(TEXT_PATH, b"a\nb\nc\nd\ne\n"), ("other", b"other\n")],
            None,
        );
        [b"a\nleft\nc\nd\ne\n", b"a\nside\nc\nd\nf\n"]
            .map(|text| self.commit(&[root], &[(TEXT_PATH, text)], None))
    }
}

/// `input` is the record of a merge that is one of two bases of a later merge. That merge succeeds, and takes a file
/// that one side added since. An input counts as accepted if it changes nothing else, as a true or invalid one must not.
pub(crate) fn check_merge_record(input: &[u8]) -> bool {
    let repository = Repository::new();
    let sides = repository.commit_conflicting_sides();
    let bases = [
        repository.commit(&sides, &[(TEXT_PATH, b"a\nboth\nc\nd\ng\n")], Some(input)),
        repository.commit(&sides, &[(TEXT_PATH, b"a\nboth\nc\nd\nf\n")], None),
    ];
    let ours = repository.commit(&bases, &[(TEXT_PATH, b"a\nours\nc\nd\ng\n")], None);
    let theirs = repository.commit(
        &bases,
        &[("added", b"added\n"), (TEXT_PATH, b"a\nboth\nc\nd\nh\n")],
        None,
    );
    let merge = repository.merge(ours, theirs);
    assert_eq!(
        repository.read_change(&merge, "added").as_deref(),
        Some(&b"added\n"[..])
    );
    (repository.read_change(&merge, TEXT_PATH), merge.conflicts)
        == (Some(b"a\nours\nc\nd\nh\n".to_vec()), Vec::new())
}

/// Valid inputs of [`check_merge_record`]: the true record, with an edit of another file.
pub(crate) fn create_merge_record_seeds() -> Vec<Vec<u8>> {
    let repository = Repository::new();
    let sides = repository.commit_conflicting_sides();
    let read_record = |text: &[u8]| {
        let id = repository.commit(&sides, &[(TEXT_PATH, text), ("other", b"")], None);
        let manifest = repository
            .history
            .read_manifest(id)
            .expect("it was just written");
        manifest.header().extensions[MERGE_EDITS_EXTENSION].clone()
    };
    vec![read_record(b"a\nboth\nc\nd\ng\n")]
}

/// `input` is a `.gitattributes`. Two appended lines conflict, or are both kept. An input counts as accepted if they are kept.
pub(crate) fn check_attributes(input: &[u8]) -> bool {
    let repository = Repository::new();
    let root = repository.commit(&[], &[(".gitattributes", input), (TEXT_PATH, b"a\n")], None);
    let [ours, theirs] =
        [b"a\nb\n", b"a\nc\n"].map(|text| repository.commit(&[root], &[(TEXT_PATH, text)], None));
    let merge = repository.merge(ours, theirs);
    if merge.conflicts.is_empty() {
        assert!(matches!(
            repository.read_change(&merge, TEXT_PATH).as_deref(),
            Some(b"a\nb\nc\n" | b"a\nc\nb\n")
        ));
    }
    merge.conflicts.is_empty()
}

/// Valid inputs of [`check_attributes`].
pub(crate) fn create_attribute_seeds() -> Vec<Vec<u8>> {
    [
        "* merge=union\n",
        "# A comment\n*.png binary\r\n\"directory/t\\145xt\" text eol=lf merge=union\n",
        "[attr]log merge=union -diff\n* -merge\n/dir*/**/[s-u]ex? log\n",
    ]
    .map(Vec::from)
    .into()
}
