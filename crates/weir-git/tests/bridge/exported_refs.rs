//! Which head becomes a git branch, and how later exports move it.

use weir_format::{Id, LandingTerm, ManifestHeader};
use weir_git::{Bridge, Catalog, ExportedRef, Result, TimeQuery};
use weir_history::RecordSink;
use weir_lib::StoreCatalog;
use weir_protocol::{BranchRecord, BranchState, Tag, TipPosition};
use weir_store::Head;

use crate::support::{Git, Leaf, commit_file, format_commit};

/// A store on which `main` is protected.
struct ProtectedMain<'a> {
    store: &'a StoreCatalog,
    tip: Id,
}

impl Catalog for ProtectedMain<'_> {
    fn list_heads(&self, branch: Option<&str>, open_only: bool) -> Result<Vec<Head>> {
        Catalog::list_heads(self.store, branch, open_only)
    }

    fn list_open_heads(&self, prefix: &str, limit: usize) -> Result<Vec<Head>> {
        self.store.list_open_heads(prefix, limit)
    }

    fn find_imported(&self, git_ids: &[String]) -> Result<Vec<Option<Id>>> {
        Catalog::find_imported(self.store, git_ids)
    }

    fn list_imported_roots(&self) -> Result<Vec<String>> {
        Catalog::list_imported_roots(self.store)
    }

    fn find_by_time(&self, query: &TimeQuery) -> Result<Vec<Id>> {
        self.store.find_by_time(query)
    }

    fn list_tags(&self) -> Result<Vec<Tag>> {
        self.store.list_tags()
    }

    fn get_tags_version(&self) -> Result<Option<Id>> {
        self.store.get_tags_version()
    }

    fn list_branch_records(&self) -> Result<Vec<BranchRecord>> {
        let position = TipPosition { epoch: 1, index: 1 };
        Ok(vec![BranchRecord {
            policy: Default::default(),
            branch: "main".into(),
            position,
            state: BranchState::Tip(self.tip),
            is_adopting: false,
            former_tip: None,
        }])
    }
}

fn commit_header(
    leaf: &Leaf,
    branch: &str,
    parents: &[Id],
    edit_header: impl Fn(&mut ManifestHeader),
) -> Id {
    let mut header = ManifestHeader {
        parents: parents.to_vec(),
        branch: branch.into(),
        ..ManifestHeader::default()
    };
    edit_header(&mut header);
    let manifest = leaf
        .history
        .build_manifest(header, Some(parents[0]), [])
        .unwrap();
    leaf.sink.write_manifest(&manifest).unwrap();
    leaf.sink.flush().unwrap();
    manifest.id()
}

fn make_ref(ref_name: impl Into<String>, id: Id) -> ExportedRef {
    ExportedRef {
        ref_name: ref_name.into(),
        id,
    }
}

#[test]
fn a_protected_branch_is_its_tip_and_proposals_and_closed_heads_are_skipped() {
    let (leaf, git) = (Leaf::new(), Git::from_stream(""));
    let root = commit_file(&leaf, "main", &[], "root");
    let source = commit_file(&leaf, "task", &[root], "task");
    let mark_landing =
        |header: &mut ManifestHeader| header.mark_landing(LandingTerm { epoch: 1, term: 1 });
    let tip = commit_header(&leaf, "main", &[root, source], mark_landing);
    commit_header(&leaf, "main", &[tip], mark_landing);
    commit_header(&leaf, "task", &[source], |header| {
        header.closed = true;
        header.mark_source_landed();
    });
    let fork = commit_file(&leaf, "main", &[root], "fork");
    let bridge = Bridge {
        store: &ProtectedMain {
            store: &leaf.catalog,
            tip,
        },
        ..leaf.get_bridge()
    };

    let report = bridge.export_repository(&[], git.0.path(), None).unwrap();
    assert_eq!(
        report.refs,
        [
            make_ref("refs/heads/main", tip),
            make_ref(format!("refs/weir/heads/{fork}"), fork)
        ]
    );
    let report = bridge
        .export_repository(&["task".into()], git.0.path(), None)
        .unwrap();
    assert_eq!(report.refs, [make_ref("refs/heads/task", source)]);
    assert_eq!(
        git.run(&["rev-parse", "main^2"], ""),
        git.run(&["rev-parse", "task"], "")
    );
}

#[test]
fn a_reused_name_replaces_its_git_branch_and_keeps_the_old_commit() {
    let leaf = Leaf::new();
    let root = commit_file(&leaf, "main", &[], "root");
    let old_head = commit_file(&leaf, "task/a", &[root], "old");
    let (git, _) = leaf.export_repository();
    let old_git_id = git.run(&["rev-parse", "task/a"], "");
    commit_header(&leaf, "task/a", &[old_head], |header| header.closed = true);
    commit_file(&leaf, "task/a", &[root], "new");
    let prefix_head = commit_file(&leaf, "task", &[root], "prefix");

    assert_eq!(
        leaf.get_bridge()
            .export_repository(&[], git.0.path(), None)
            .unwrap()
            .warnings
            .len(),
        2
    );
    assert_eq!(git.run(&["show", "task/a:new"], ""), "new");
    assert_eq!(
        git.run(
            &["show", &format!("refs/weir/replaced/{old_git_id}:old")],
            ""
        ),
        "old"
    );
    assert_eq!(
        git.run(
            &["show", &format!("refs/weir/heads/{prefix_head}:prefix")],
            ""
        ),
        "prefix"
    );
}

#[test]
fn a_git_branch_with_imported_commits_that_have_not_landed_stays() {
    let (leaf, git) = (Leaf::new(), Git::from_stream(format_commit("main", 1, "")));
    let tip = commit_file(
        &leaf,
        "main",
        &[leaf.import_repository(&git).branches[0].id],
        "landed",
    );
    git.import_stream(format_commit("main", 2, "from refs/heads/main^0\n"));
    leaf.import_repository(&git);
    let branches = git.list_branches();
    let bridge = Bridge {
        store: &ProtectedMain {
            store: &leaf.catalog,
            tip,
        },
        ..leaf.get_bridge()
    };
    let report = bridge.export_repository(&[], git.0.path(), None).unwrap();
    assert_eq!(
        report.refs[0],
        make_ref(format!("refs/weir/heads/{tip}"), tip)
    );
    assert_eq!(git.list_branches(), branches);
}

#[test]
fn forks_of_an_exported_stream_are_imported_on_the_same_branches_as_from_a_repository() {
    let leaf = Leaf::new();
    let root = commit_file(&leaf, "main", &[], "root");
    for path in ["first", "second", "third"] {
        commit_file(&leaf, "main", &[root], path);
    }
    let mut stream = Vec::new();
    leaf.get_bridge().export_stream(&[], &mut stream).unwrap();
    let [stream_leaf, repository_leaf] = [Leaf::new(), Leaf::new()];
    stream_leaf.import_stream(stream).unwrap();
    repository_leaf.import_repository(&leaf.export_repository().0);
    let branches = stream_leaf.list_open_branches();
    assert_eq!(branches, repository_leaf.list_open_branches());
    assert!(branches[2].starts_with("weir/heads/"), "{branches:?}");
}

#[test]
fn a_branch_moves_forward_from_a_commit_that_is_dated_after_its_descendants() {
    let first_commit = format_commit("main", 1000, "");
    let git = Git::from_stream(&first_commit);
    let later_commits = String::from_iter((1..=20).map(|number| format_commit("main", number, "")));
    let source = Git::from_stream(first_commit + &later_commits);
    let leaf = Leaf::new();
    leaf.import_repository(&source);
    leaf.get_bridge()
        .export_repository(&[], git.0.path(), None)
        .unwrap();
    assert_eq!(git.list_branches(), source.list_branches());
}
