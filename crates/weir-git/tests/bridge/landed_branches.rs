//! Imports of a branch that `main` contains, and that no leader has closed.

use weir_format::{Id, LandingTerm, ManifestHeader};
use weir_git::{Bridge, Catalog, ImportOptions, Result, TimeQuery};
use weir_history::RecordSink;
use weir_protocol::{BranchRecord, BranchState, Policy, Tag, TipPosition};
use weir_store::Head;

use crate::support::{Git, Leaf, format_commit};

/// A catalog in which `main` has the tip `tip`.
struct CatalogWithTip<'a> {
    catalog: &'a dyn Catalog,
    tip: Id,
}

impl Catalog for CatalogWithTip<'_> {
    fn list_branch_records(&self) -> Result<Vec<BranchRecord>> {
        Ok(vec![BranchRecord {
            branch: "main".to_owned(),
            position: TipPosition { epoch: 1, index: 1 },
            state: BranchState::Tip(self.tip),
            policy: Policy::default(),
            is_adopting: false,
            former_tip: None,
        }])
    }

    fn list_heads(&self, branch: Option<&str>, open_only: bool) -> Result<Vec<Head>> {
        self.catalog.list_heads(branch, open_only)
    }

    fn list_open_heads(&self, prefix: &str, limit: usize) -> Result<Vec<Head>> {
        self.catalog.list_open_heads(prefix, limit)
    }

    fn find_imported(&self, git_ids: &[String]) -> Result<Vec<Option<Id>>> {
        self.catalog.find_imported(git_ids)
    }

    fn list_imported_roots(&self) -> Result<Vec<String>> {
        self.catalog.list_imported_roots()
    }

    fn find_by_time(&self, query: &TimeQuery) -> Result<Vec<Id>> {
        self.catalog.find_by_time(query)
    }

    fn list_tags(&self) -> Result<Vec<Tag>> {
        self.catalog.list_tags()
    }

    fn get_tags_version(&self) -> Result<Option<Id>> {
        self.catalog.get_tags_version()
    }
}

#[test]
fn an_import_that_is_behind_reopens_a_merged_branch_only_if_it_has_not_landed() {
    for (is_landing, expected_head_count) in [(true, 1), (false, 2)] {
        let leaf = Leaf::new();
        let git = Git::from_stream(
            format_commit("main", 1, "")
                + &format_commit("task", 2, "from :1\n")
                + &format_commit("task", 3, ""),
        );
        let branches = leaf.import_repository(&git).branches;
        let mut header = ManifestHeader {
            parents: vec![branches[0].id, branches[1].id],
            branch: "main".to_owned(),
            ..ManifestHeader::default()
        };
        header.mark_mainline();
        if is_landing {
            header.mark_landing(LandingTerm { epoch: 1, term: 1 });
        }
        let merge = leaf
            .history
            .build_manifest(header, Some(branches[1].id), [])
            .unwrap();
        leaf.sink.write_manifest(&merge).unwrap();
        leaf.sink.flush().unwrap();
        git.run(&["branch", "--force", "task", "task^"], "");
        let bridge = Bridge {
            store: &CatalogWithTip {
                catalog: &leaf.catalog,
                tip: merge.id(),
            },
            ..leaf.get_bridge()
        };
        bridge
            .import_repository(git.0.path(), &ImportOptions::default(), &leaf.sink)
            .unwrap();
        let heads = bridge.store.list_heads(Some("task"), true).unwrap();
        assert_eq!(heads.len(), expected_head_count, "is_landing: {is_landing}");
    }
}
