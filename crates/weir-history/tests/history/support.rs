//! An in-memory repository with shorthands, and a runner for git.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use weir_format::{Entry, FileState, Id, ManifestHeader, Mode};
use weir_history::{
    Change, ConflictKind, History, MemoryRepository, Merge, MergeCache, MergeRequest,
    PathMergeRequest, RecordSink,
};

pub type Files = BTreeMap<Vec<u8>, FileState>;

pub struct Fixture {
    pub repository: Arc<MemoryRepository>,
    pub history: History,
    /// Whether merges are written as a working tree writes them, or else as an import does.
    pub records_merges: bool,
    seconds: Cell<i64>,
}

impl Fixture {
    pub fn new() -> Self {
        let (repository, history) = MemoryRepository::create_with_history();
        Self {
            repository,
            history,
            records_merges: true,
            seconds: Cell::new(0),
        }
    }

    pub fn write_file(&self, mode: Mode, content: impl AsRef<[u8]>) -> FileState {
        let content = self
            .history
            .write_file(content.as_ref(), None, &*self.repository)
            .unwrap();
        FileState { mode, content }
    }

    pub fn write_text(&self, text: &str) -> Option<FileState> {
        Some(self.write_file(Mode::File, text))
    }

    /// Returns a header with a time that no other has.
    pub fn make_header(&self, branch: &str, parents: &[Id]) -> ManifestHeader {
        self.seconds.set(self.seconds.get() + 1);
        let (branch, time_microseconds) = (branch.to_owned(), self.seconds.get() * 1_000_000);
        ManifestHeader {
            parents: parents.to_vec(),
            branch,
            time_microseconds,
            ..ManifestHeader::default()
        }
    }

    /// Commits `changes` to the tree of the first parent, on `main`.
    pub fn commit(&self, parents: &[Id], changes: &[(&str, Option<FileState>)]) -> Id {
        self.commit_on_branch("main", parents, changes)
    }

    pub fn commit_on_branch(
        &self,
        branch: &str,
        parents: &[Id],
        changes: &[(&str, Option<FileState>)],
    ) -> Id {
        let entries = changes.iter().map(|&(path, file)| Entry {
            path: path.as_bytes(),
            file,
        });
        self.write_commit(
            self.make_header(branch, parents),
            parents.first().copied(),
            entries,
        )
    }

    /// Commits exactly `files`.
    pub fn commit_files(&self, parents: &[Id], files: &Files) -> Id {
        let entries = files.iter().map(|(path, &file)| Entry {
            path,
            file: Some(file),
        });
        self.write_commit(self.make_header("main", parents), None, entries)
    }

    fn write_commit<'a>(
        &self,
        header: ManifestHeader,
        base: Option<Id>,
        entries: impl Iterator<Item = Entry<'a>>,
    ) -> Id {
        let manifest = if self.records_merges {
            self.history
                .build_resolved_manifest(header, base, entries)
                .unwrap()
        } else {
            self.history.build_manifest(header, base, entries).unwrap()
        };
        self.repository.write_manifest(&manifest).unwrap();
        manifest.id()
    }

    pub fn merge(&self, ours: Id, others: &[Id]) -> Merge {
        self.history
            .merge(
                MergeRequest {
                    ours,
                    others,
                    keep_all_parents: false,
                },
                &*self.repository,
            )
            .unwrap()
    }

    /// Stores the deterministic manifest of a clean merge.
    pub fn commit_merge(&self, merge: &Merge, branch: &str) -> Id {
        assert_eq!(merge.tree.conflicts, []);
        let manifest = self.history.build_merge_manifest(merge, branch).unwrap();
        self.repository.write_manifest(&manifest).unwrap();
        manifest.id()
    }

    pub fn list_files(&self, id: Id) -> Files {
        self.history
            .load_tree(id)
            .unwrap()
            .iterate_files()
            .map(|(path, file)| (path.to_vec(), file))
            .collect()
    }

    /// Returns the files of `id` after `changes`, whose old files must match.
    pub fn apply_changes(&self, id: Id, changes: &[Change]) -> Files {
        let mut files = self.list_files(id);
        for Change { path, old, new } in changes {
            assert_eq!(files.remove(path), *old);
            files.extend(new.map(|file| (path.clone(), file)));
        }
        files
    }

    pub fn read_text(&self, file: FileState) -> String {
        String::from_utf8_lossy(&self.history.read_blob(file.content.id).unwrap()).into_owned()
    }
}

pub fn make_random(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

/// Returns whether `path` is below the directory `ancestor`.
pub fn is_below(path: &[u8], ancestor: &[u8]) -> bool {
    path.strip_prefix(ancestor)
        .is_some_and(|rest| rest.starts_with(b"/"))
}

/// Sets `path` as a manifest entry does: it replaces the files above and below it.
pub fn set_file(files: &mut Files, path: &[u8], file: FileState) {
    files.retain(|other, _| !is_below(other, path) && !is_below(path, other));
    files.insert(path.to_vec(), file);
}

/// Runs git without the user's configuration, and returns its standard output.
pub fn run_git(directory: &Path, arguments: &[&str], input: &[u8]) -> Vec<u8> {
    let mut child = Command::new("git")
        .args(arguments)
        .current_dir(directory)
        .envs([
            ("GIT_CONFIG_GLOBAL", "/dev/null"),
            ("GIT_CONFIG_NOSYSTEM", "1"),
        ])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .expect("git is installed");
    let mut stdin = child.stdin.take().unwrap();
    let output = std::thread::scope(|scope| {
        scope.spawn(move || stdin.write_all(input));
        child.wait_with_output().unwrap()
    });
    assert!(
        output.status.success(),
        "git {arguments:?}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    output.stdout
}

/// The text of each path.
pub type TextFiles = BTreeMap<String, String>;

/// Merges two trees, and returns the files and the conflicts. It checks that the reverse merge and the merge of a
/// landing agree.
pub fn merge_texts(
    base: &TextFiles,
    ours: &TextFiles,
    theirs: &TextFiles,
) -> (TextFiles, BTreeMap<String, ConflictKind>) {
    let fixture = Fixture::new();
    let commit = |parents: &[Id], texts: &TextFiles| {
        let files = texts
            .iter()
            .map(|(path, text)| (path.clone().into(), fixture.write_file(Mode::File, text)));
        fixture.commit_files(parents, &files.collect())
    };
    let base = commit(&[], base);
    let [ours, theirs] = [ours, theirs].map(|texts| commit(&[base], texts));
    let [(files, conflicts), (reverse_files, reverse_conflicts)] = [[ours, theirs], [theirs, ours]]
        .map(|heads| {
            let merge = fixture.merge(heads[0], &heads[1..]).tree;
            let [tip, source] = &heads.map(|id| fixture.history.load_tree(id).unwrap());
            let request = PathMergeRequest {
                bases: &[base],
                tip,
                source,
            };
            assert_eq!(
                fixture
                    .history
                    .merge_paths(request, &mut MergeCache::default())
                    .unwrap()
                    .tree,
                merge
            );
            (
                fixture.apply_changes(heads[0], &merge.changes),
                merge.conflicts,
            )
        });
    assert_eq!(conflicts, reverse_conflicts);
    assert!(files.keys().eq(reverse_files.keys()));
    assert!(!conflicts.is_empty() || files == reverse_files);
    let to_text = |path| String::from_utf8(path).unwrap();
    (
        files
            .into_iter()
            .map(|(path, file)| (to_text(path), fixture.read_text(file)))
            .collect(),
        conflicts
            .into_iter()
            .map(|conflict| (to_text(conflict.path), conflict.kind))
            .collect(),
    )
}
