//! The results of landings that differ between a finalized cluster and one that may have hubs of 0.5.0.

use weir_format::{Id, ManifestHeader};
use weir_landing::{Answer, LedgerTask};
use weir_protocol::{LandingKind, LandingOutcome};
use weir_store::HeadQuery;

use crate::support::Fixture;

fn start_fixture(is_finalized: bool) -> (Fixture, Id) {
    let (mut fixture, root) = Fixture::with_root(&[("root", "1")]);
    fixture.host.is_finalized = is_finalized;
    (fixture, root)
}

#[test]
fn several_commits_get_a_landing_manifest_and_one_fast_forwards() {
    for is_finalized in [false, true] {
        let (mut fixture, root) = start_fixture(is_finalized);
        let single = fixture.commit("main", &[root], &[("single", "1")]);
        assert_eq!(fixture.land_cleanly(single), single);
        let first = fixture.commit("main", &[single], &[("first", "1")]);
        let second = fixture.commit("main", &[first], &[("second", "1")]);
        let tip = fixture.land_cleanly(second);
        let expected = match is_finalized {
            true => vec![single, second],
            false => vec![first],
        };
        assert_eq!(fixture.read_header(tip).parents, expected);
        assert_eq!(fixture.list_open_heads(), [tip]);
    }
}

#[test]
fn landing_into_main_closes_the_heads_that_it_includes() {
    for (is_finalized, has_failover) in [(false, false), (true, false), (true, true)] {
        let (mut fixture, root) = start_fixture(is_finalized);
        let release = fixture.commit("release", &[root], &[("release", "1")]);
        fixture.set_protection("release", true);
        let included = fixture.commit("part-1", &[release], &[("one", "1")]);
        let continued = fixture.commit("part-2", &[included], &[("two", "1")]);
        let unlanded = fixture.commit("part-2", &[continued], &[("two", "2")]);
        let source = fixture.commit("part-3", &[continued], &[("three", "1")]);
        fixture.submit(source, "main");
        fixture.drain();
        if has_failover {
            assert!(fixture.list_open_heads().contains(&included));
            fixture.elect_leader();
        }
        fixture.run_until_idle();
        let mut expected = vec![fixture.get_tip("main"), included, unlanded, release];
        expected.retain(|&id| id != included || !is_finalized);
        assert_eq!(fixture.list_open_heads(), expected);
    }
}

#[test]
fn new_leader_closes_the_heads_that_a_source_on_main_includes() {
    for is_fast_forward in [false, true] {
        let (mut fixture, root) = start_fixture(true);
        let included = fixture.commit("part-1", &[root], &[("one", "1")]);
        let mut source = fixture.commit("main", &[root, included], &[("one", "1")]);
        if !is_fast_forward {
            source = fixture.commit("main", &[source], &[("two", "1")]);
        }
        fixture.submit(source, "main");
        fixture.drain();
        assert_eq!(fixture.get_tip("main") == source, is_fast_forward);
        assert!(fixture.list_open_heads().contains(&included));
        fixture.elect_leader();
        fixture.run_until_idle();
        assert_eq!(fixture.list_open_heads(), [fixture.get_tip("main")]);
    }
}

/// Writes a merge of `included` into `tip` of `main`, as a git push or an import does.
fn write_git_merge(fixture: &mut Fixture, tip: Id, included: Id) -> Id {
    let mut header = ManifestHeader {
        parents: vec![tip, included],
        branch: "main".to_owned(),
        ..ManifestHeader::default()
    };
    let extension = ManifestHeader::GIT_ID_EXTENSION.to_owned();
    header.extensions.insert(extension, vec![b'a'; 40]);
    let manifest = fixture.history.build_manifest(header, Some(included), []);
    fixture.write_manifest(Vec::new(), manifest.unwrap())
}

fn list_branch_heads(fixture: &Fixture, branch: &str) -> Vec<Id> {
    let query = HeadQuery {
        branch: Some(branch),
        ..HeadQuery::default()
    };
    let heads = fixture.store.list_heads(query, usize::MAX).unwrap();
    heads.iter().map(|head| head.id).collect()
}

#[test]
fn new_leader_closes_the_heads_that_a_merge_from_git_includes() {
    let (mut fixture, root) = start_fixture(true);
    let included = fixture.commit("part-1", &[root], &[("one", "1")]);
    let source = write_git_merge(&mut fixture, root, included);
    fixture.submit(source, "main");
    fixture.drain();
    assert_eq!(fixture.get_tip("main"), source);
    assert!(fixture.list_open_heads().contains(&included));
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.list_open_heads(), [source]);
}

#[test]
fn new_leader_leaves_the_merged_branches_of_a_first_import_open() {
    let mut fixture = Fixture::new();
    fixture.host.is_finalized = true;
    let root = fixture.commit("main", &[], &[("root", "1")]);
    let merged = fixture.commit("release-1", &[root], &[("one", "1")]);
    let tip = write_git_merge(&mut fixture, root, merged);
    assert_eq!(fixture.land_cleanly(tip), tip);
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.list_open_heads(), [tip, merged]);
}

#[test]
fn included_head_stays_open_if_only_its_ledger_entry_commits() {
    let (mut fixture, root) = start_fixture(true);
    let included = fixture.commit("part-1", &[root], &[("one", "1")]);
    let source = write_git_merge(&mut fixture, root, included);
    fixture.submit(source, "main");
    fixture.propose_all();
    assert!(fixture.commit_entry());
    assert_eq!(fixture.host.entries.len(), 1);
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.get_tip("main"), root);
    assert_eq!(list_branch_heads(&fixture, "part-1"), [included]);
}

#[test]
fn landing_waits_until_its_included_heads_can_be_recorded() {
    let (mut fixture, root) = start_fixture(true);
    let included = fixture.commit("part-1", &[root], &[("one", "1")]);
    let source = write_git_merge(&mut fixture, root, included);
    fixture.host.is_disk_full = true;
    fixture.submit(source, "main");
    fixture.run_until_idle();
    assert_eq!(fixture.get_tip("main"), root);
    fixture.host.is_disk_full = false;
    fixture.run_until_idle();
    assert_eq!(fixture.list_open_heads(), [source]);
}

#[test]
fn head_that_a_fast_forward_includes_gets_one_closing_manifest() {
    for has_failover in [false, true] {
        let (mut fixture, root) = start_fixture(true);
        let included = fixture.commit("part-1", &[root], &[("one", "1")]);
        let source = fixture.commit("main", &[root, included], &[("one", "1")]);
        // The leader searches for what earlier ones left in the same job that closes this landing's heads.
        fixture.elect_leader();
        fixture.leader.begin_adoption("main");
        fixture.submit(source, "main");
        fixture.drain();
        if has_failover {
            fixture.elect_leader();
            fixture.submit(included, "main");
        }
        fixture.run_until_idle();
        assert_eq!(fixture.list_open_heads(), [source]);
        assert_eq!(list_branch_heads(&fixture, "part-1").len(), 1);
    }
}

#[test]
fn landing_into_another_branch_closes_only_its_source() {
    let (mut fixture, root) = start_fixture(true);
    fixture.commit("release", &[root], &[("release", "1")]);
    let included = fixture.commit("part-1", &[root], &[("one", "1")]);
    let source = fixture.commit("part-2", &[included], &[("two", "1")]);
    fixture.land(source, "release");
    let expected = [root, included, fixture.get_tip("release")];
    assert_eq!(fixture.list_open_heads(), expected);
}

#[test]
fn name_means_the_last_landing_and_a_new_leader_closes_no_source_again() {
    let (mut fixture, root) = start_fixture(true);
    let older = fixture.commit("task", &[root], &[("older", "1")]);
    let newer = fixture.commit("task", &[root], &[("newer", "1")]);
    fixture.land_cleanly(newer);
    fixture.submit(older, "main");
    fixture.drain();
    for _ in 0..2 {
        fixture.elect_leader();
        fixture.run_until_idle();
        fixture.land(newer, "main");
        let query = HeadQuery {
            branch: Some("task"),
            ..HeadQuery::default()
        };
        let heads = fixture.store.list_heads(query, usize::MAX).unwrap();
        assert_eq!(heads.len(), 2);
        let last = fixture
            .history
            .select_last_closed_head(heads.iter().map(|head| head.id));
        assert_eq!(
            fixture
                .read_header(last.unwrap().unwrap())
                .get_landed_source(),
            Some(older)
        );
    }
}

#[test]
fn cancellation_covers_the_ancestors_that_no_other_fork_contains() {
    let (mut fixture, root) = start_fixture(true);
    let shared = fixture.commit("main", &[root], &[("shared", "1")]);
    fixture.commit("main", &[shared], &[("sibling", "1")]);
    let parent = fixture.commit("main", &[shared], &[("parent", "1")]);
    let fork = fixture.commit("main", &[parent], &[("fork", "1")]);
    let closing_id = fixture.close_head(fork);
    let answer = fixture.run_ledger_task(LedgerTask::Cancel {
        closing_id,
        tip: Some(root),
    });
    assert_eq!(answer, Ok(Answer::Cancelled(fork)));
    // With this child, only the ledger says that they are cancelled.
    fixture.commit("main", &[fork], &[("child", "1")]);
    fixture.elect_leader();
    for (source, expected) in [(fork, false), (parent, false), (shared, true)] {
        let ticket = fixture.submit_kind(source, "main", LandingKind::Delayed);
        fixture.run_until_idle();
        assert_eq!(
            matches!(fixture.get_outcome(ticket), LandingOutcome::Landed { .. }),
            expected
        );
    }
    fixture.land_cleanly(fork);
}
