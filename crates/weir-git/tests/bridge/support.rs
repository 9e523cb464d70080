//! A weir store in memory, and a git repository in a temporary directory.

use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::Arc;

use tempfile::TempDir;
use weir_format::{Entry, FileState, Id, ManifestHeader, Mode};
use weir_git::{Bridge, ExportReport, ImportOptions, ImportReport, Result, Warning, WarningKind};
use weir_history::{History, RecordSink, StoreSink};
use weir_lib::StoreCatalog;
use weir_store::disk::MemoryDisk;
use weir_store::{HeadQuery, Store, StoreOptions, StoreWriter};

pub struct Leaf {
    pub store: Store,
    pub catalog: StoreCatalog,
    pub history: History,
    pub sink: StoreSink,
}

impl Leaf {
    pub fn new() -> Self {
        let (writer, _) =
            StoreWriter::open(Arc::new(MemoryDisk::new(0)), StoreOptions::for_leaf()).unwrap();
        let store = writer.store().clone();
        Self {
            history: History::new(Arc::new(store.clone())),
            catalog: StoreCatalog::new(store.clone()),
            store,
            sink: StoreSink::new(writer),
        }
    }

    pub fn get_bridge(&self) -> Bridge<'_> {
        Bridge {
            store: &self.catalog,
            history: &self.history,
            report_progress: &|_| Ok(()),
        }
    }

    pub fn import_stream(&self, stream: impl AsRef<[u8]>) -> Result<ImportReport> {
        let options = ImportOptions {
            allow_missing_done: true,
            ..ImportOptions::default()
        };
        self.get_bridge()
            .import_stream(&mut stream.as_ref(), &options, &self.sink)
    }

    pub fn import_repository(&self, git: &Git) -> ImportReport {
        self.get_bridge()
            .import_repository(git.0.path(), &ImportOptions::default(), &self.sink)
            .unwrap()
    }

    /// Exports a stream into a new git repository.
    pub fn export_stream(&self) -> (Git, ExportReport) {
        let mut stream = Vec::new();
        let report = self.get_bridge().export_stream(&[], &mut stream).unwrap();
        (Git::from_stream(&stream), report)
    }

    pub fn export_repository(&self) -> (Git, ExportReport) {
        let git = Git(tempfile::tempdir().unwrap());
        let report = self
            .get_bridge()
            .export_repository(&[], git.0.path(), None)
            .unwrap();
        (git, report)
    }

    /// Returns the branch of each open head.
    pub fn list_open_branches(&self) -> Vec<String> {
        let heads = self
            .store
            .list_heads(
                HeadQuery {
                    open_only: true,
                    ..HeadQuery::default()
                },
                100,
            )
            .unwrap();
        heads.into_iter().map(|head| head.branch).collect()
    }
}

pub struct Git(pub TempDir);

impl Git {
    pub fn from_stream(stream: impl AsRef<[u8]>) -> Self {
        let git = Self(tempfile::tempdir().unwrap());
        git.run(&["init", "--quiet", "--bare"], "");
        git.import_stream(stream);
        git
    }

    pub fn import_stream(&self, stream: impl AsRef<[u8]>) {
        self.run(
            &[
                "fast-import",
                "--quiet",
                "--force",
                "--date-format=raw-permissive",
            ],
            stream,
        );
    }

    /// Returns a line with the id and the name of each branch.
    pub fn list_branches(&self) -> String {
        self.run(&["for-each-ref", "refs/heads"], "")
    }

    pub fn run(&self, arguments: &[&str], input: impl AsRef<[u8]>) -> String {
        let mut child = Command::new("git")
            .args(arguments)
            .current_dir(self.0.path())
            .envs([
                ("GIT_CONFIG_GLOBAL", "/dev/null"),
                ("GIT_CONFIG_NOSYSTEM", "1"),
            ])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .expect("git is installed");
        let written = child.stdin.take().unwrap().write_all(input.as_ref());
        let output = child.wait_with_output().unwrap();
        assert!(
            output.status.success(),
            "git {arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        written.unwrap();
        String::from_utf8_lossy(&output.stdout)
            .trim_end()
            .to_owned()
    }
}

/// Returns a commit that writes `number` to a file. `parents` has its `from` and `merge` lines.
pub fn format_commit(branch: &str, number: usize, parents: &str) -> String {
    format!(
        "commit refs/heads/{branch}\nmark :{number}\ncommitter A <a@example.com> {number} +0100\ndata <<END\n{number}\nEND\n\
         {parents}M 644 inline file{}\ndata 16\n{number:015}\n\n",
        number % 7
    )
}

pub fn list_names(warnings: &[Warning]) -> Vec<(WarningKind, &str)> {
    warnings
        .iter()
        .map(|warning| (warning.kind, warning.name.as_str()))
        .collect()
}

pub fn commit_file(leaf: &Leaf, branch: &str, parents: &[Id], path: &str) -> Id {
    let content = leaf
        .history
        .write_file(path.as_bytes(), None, &leaf.sink)
        .unwrap();
    let header = ManifestHeader {
        parents: parents.to_vec(),
        branch: branch.to_owned(),
        author: "agent <7>\n".to_owned(),
        time_microseconds: 1_700_000_000_123_456,
        message: format!("Add {path}"),
        ..ManifestHeader::default()
    };
    let entry = Entry {
        path: path.as_bytes(),
        file: Some(FileState {
            mode: Mode::File,
            content,
        }),
    };
    let manifest = leaf
        .history
        .build_manifest(header, parents.first().copied(), [entry])
        .unwrap();
    leaf.sink.write_manifest(&manifest).unwrap();
    leaf.sink.flush().unwrap();
    manifest.id()
}
