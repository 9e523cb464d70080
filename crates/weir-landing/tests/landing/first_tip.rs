//! How a branch gets its first tip, and what becomes of its other heads.

use weir_format::{Id, Manifest};
use weir_protocol::{BranchState, LandingOutcome, RefusalReason};

use crate::support::Fixture;

#[test]
fn one_of_two_concurrent_first_pushes_becomes_the_tip_and_the_other_is_refused() {
    let mut fixture = Fixture::new();
    let roots = ["a", "b"].map(|name| fixture.commit("main", &[], &[(name, name)]));
    let tickets = roots.map(|root| fixture.submit(root, "main"));
    fixture.run_until_idle();
    let tip = fixture.get_tip("main");
    let winner_index = roots.iter().position(|&root| root == tip).unwrap();
    assert_eq!(fixture.get_landing(tickets[winner_index]).0, tip);
    assert!(matches!(
        fixture.get_outcome(tickets[1 - winner_index]),
        LandingOutcome::Refused {
            reason: RefusalReason::UnrelatedHistories,
            ..
        }
    ));
}

#[test]
fn first_tip_is_what_the_name_meant_before_the_commits_of_the_request() {
    for extends_newest_head in [false, true] {
        let mut fixture = Fixture::new();
        let root = fixture.commit("main", &[], &[("base", "base")]);
        let [older, newest] =
            ["older", "newest"].map(|name| fixture.commit("main", &[root], &[(name, name)]));
        let parent = if extends_newest_head { newest } else { root };
        let source = fixture.commit("main", &[parent], &[("source", "source")]);
        let tip = fixture.land_cleanly(source);
        assert_eq!(fixture.read_header(tip).parents[0], newest);
        assert_eq!(fixture.list_paths("main"), ["base", "newest", "source"]);
        assert_eq!(fixture.list_open_heads(), [tip, older]);
    }
}

#[test]
fn first_tip_is_on_its_branch_even_if_the_source_is_not() {
    let mut fixture = Fixture::new();
    let first = fixture.commit("task", &[], &[("a", "a")]);
    let second = fixture.commit("other", &[first], &[("b", "b")]);
    let tickets = [first, second].map(|source| fixture.submit(source, "main"));
    fixture.run_until_idle();
    let header = fixture.read_header(fixture.get_landing(tickets[0]).0);
    assert_eq!(
        (header.branch.as_str(), header.parents),
        ("main", vec![first])
    );
    assert_eq!(fixture.list_paths("main"), ["a", "b"]);
    assert_eq!(fixture.list_open_heads(), [fixture.get_tip("main")]);
    let repeated = fixture.land(first, "main");
    assert_eq!(
        fixture.get_landing(repeated),
        (fixture.get_landing(tickets[0]).0, true)
    );
}

#[test]
fn adoption_lands_each_earlier_head_once_whenever_the_leader_dies() {
    for commit_count in 0..5 {
        let mut fixture = Fixture::new();
        let root = fixture.commit("main", &[], &[("config", "base")]);
        let [conflicting, _, _, newest] =
            [("config", "old"), ("a", "a"), ("b", "b"), ("config", "new")]
                .map(|file| fixture.commit("main", &[root], &[file]));
        fixture.adopting_branches.push("main".to_owned());
        fixture.elect_leader();
        for index in 0..commit_count {
            fixture.propose_all();
            assert!(fixture.commit_entry());
            assert_eq!(fixture.get_tip("main") == newest, index == 0);
        }
        fixture.elect_leader();
        fixture.run_until_idle();
        assert_eq!(fixture.list_paths("main"), ["a", "b", "config"]);
        assert_eq!(fixture.read_text("config"), "new");
        assert!(fixture.host.warnings[0].contains(&format!(
            "{conflicting} of main was not landed: it conflicts"
        )));

        let tip = fixture.get_tip("main");
        let later_fork = fixture.commit("main", &[root], &[("c", "c")]);
        fixture.elect_leader();
        fixture.run_until_idle();
        assert_eq!(fixture.list_open_heads(), [tip, later_fork, conflicting]);
    }
}

#[test]
fn protection_adopts_the_heads_of_a_branch_each_time() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    assert_eq!(fixture.set_protection("release", false), None);
    assert_eq!(
        fixture.set_protection("empty", true),
        Some(BranchState::AwaitingFirstTip)
    );
    let [_, newest] = ["a", "b"].map(|name| fixture.commit("release", &[root], &[(name, name)]));
    assert_eq!(
        fixture.set_protection("release", true),
        Some(BranchState::Tip(newest))
    );
    assert_eq!(fixture.list_paths("release"), ["a", "b", "base"]);

    assert_eq!(
        fixture.set_protection("release", false),
        Some(BranchState::Unprotected)
    );
    fixture.commit("release", &[root], &[("c", "c")]);
    fixture.elect_leader();
    let task = fixture.commit("task", &[root], &[("d", "d")]);
    fixture.land(task, "release");
    assert_eq!(fixture.list_paths("release"), ["a", "b", "base", "c", "d"]);
    assert_eq!(
        fixture.list_open_heads(),
        [root, fixture.get_tip("release")]
    );
}

#[test]
fn refused_first_landing_leaves_its_target_unprotected() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    fixture.commit("target", &[root], &[("a", "a")]);
    let unrelated = fixture.commit("unrelated", &[], &[("b", "b")]);
    let ticket = fixture.land(unrelated, "target");
    let outcome = fixture.get_outcome(ticket);
    assert!(matches!(outcome, LandingOutcome::Refused { .. }));
    assert_eq!(fixture.records.get("target"), None);
}

#[test]
fn a_former_tip_that_conflicts_with_the_first_tip_of_a_new_protection_stays_a_fork() {
    let (mut fixture, root) = Fixture::with_root(&[("file", "base")]);
    let task = fixture.commit("task", &[root], &[("file", "landed")]);
    let landing = fixture.land_cleanly(task);
    let fork = fixture.commit("main", &[root], &[("file", "fork")]);
    let newest = write_child_newer_than(&mut fixture, fork, landing);
    fixture.set_protection("main", false);
    fixture.set_protection("main", true);
    fixture.run_until_idle();
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.get_tip("main"), newest);
    let [_, restored] = fixture.list_open_heads()[..] else {
        panic!("the former tip is in no open head");
    };
    let header = fixture.read_header(restored);
    assert_eq!(
        (header.get_landing_term(), header.parents),
        (None, vec![landing])
    );
}

#[test]
fn a_former_tip_lands_on_the_first_tip_of_a_new_protection_by_a_landing() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let task = fixture.commit("task", &[root], &[("landed", "landed")]);
    let landing = fixture.land_cleanly(task);
    let fork = fixture.commit("main", &[root], &[("fork", "fork")]);
    write_child_newer_than(&mut fixture, fork, landing);
    fixture.set_protection("main", false);
    fixture.elect_leader();
    let next_task = fixture.commit("next", &[root], &[("next", "next")]);
    fixture.land_cleanly(next_task);
    fixture.run_until_idle();
    let expected_paths = ["base", "fork", "landed", "next"];
    assert_eq!(fixture.list_paths("main"), expected_paths);
    assert_eq!(fixture.list_open_heads(), [fixture.get_tip("main")]);
}

#[test]
fn an_uncommitted_landing_that_conflicts_in_a_repeated_adoption_becomes_no_fork() {
    let (mut fixture, root) = Fixture::with_root(&[("file", "base")]);
    let [first_task, second_task] =
        ["first", "second"].map(|name| fixture.commit(name, &[root], &[("file", name)]));
    let tip = fixture.land_cleanly(second_task);
    let mut header = fixture.read_header(tip);
    (header.parents, header.baseline) = (vec![root, first_task], Some(first_task));
    fixture.write_manifest(Vec::new(), Manifest::build(&header, []).unwrap());
    fixture.adopting_branches.push("main".to_owned());
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.list_open_heads(), [first_task, tip]);
}

/// Writes an empty child of `parent` whose time is later than that of `other`.
pub fn write_child_newer_than(fixture: &mut Fixture, parent: Id, other: Id) -> Id {
    let mut header = fixture.read_header(parent);
    (header.parents, header.baseline) = (vec![parent], Some(parent));
    header.time_microseconds = fixture.read_header(other).time_microseconds + 1;
    fixture.write_manifest(Vec::new(), Manifest::build(&header, []).unwrap())
}

#[test]
fn a_closed_tip_stays_in_its_branch_when_that_is_protected_again() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let source = fixture.commit("main", &[root], &[("closed", "closed")]);
    fixture.close_head(source);
    fixture.land_cleanly(source);
    fixture.set_protection("main", false);
    fixture.set_protection("main", true);
    let task = fixture.commit("task", &[root], &[("task", "task")]);
    fixture.land_cleanly(task);
    assert_eq!(fixture.list_paths("main"), ["base", "closed", "task"]);
}

#[test]
fn a_branch_whose_heads_are_closed_is_not_reported_as_unknown() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let release = fixture.commit("release", &[root], &[("version", "1")]);
    fixture.close_head(release);
    let fix = fixture.commit("fix", &[release], &[("fix", "fix")]);
    let ticket = fixture.land(fix, "release");
    let (tip, _) = fixture.get_landing(ticket);
    assert_eq!(fixture.read_header(tip).parents, [fix]);
    assert_eq!(fixture.list_paths("release"), ["base", "fix", "version"]);
}

#[test]
fn conflicting_landing_does_not_protect_its_branch() {
    let (mut fixture, root) = Fixture::with_root(&[("file", "1")]);
    fixture.host.is_finalized = true;
    let head = fixture.commit("release", &[root], &[("file", "2")]);
    let conflicting = fixture.commit("task", &[root], &[("file", "3")]);
    let ticket = fixture.land(conflicting, "release");
    let (other, conflicts) = fixture.get_outcome(ticket).find_conflicts().unwrap();
    assert_eq!(
        (other, &conflicts[0].path[..], conflicts.len()),
        (head, &b"file"[..], 1)
    );
    assert!(!fixture.records.contains_key("release"));

    let clean = fixture.commit("other", &[root], &[("other", "1")]);
    let tickets = [conflicting, clean].map(|source| fixture.submit(source, "release"));
    fixture.run_until_idle();
    let (tip, _) = fixture.get_landing(tickets[1]);
    assert_eq!(fixture.read_header(tip).parents, [head, clean]);
    assert_eq!(fixture.get_tip("release"), tip);
}

#[test]
fn first_landing_that_never_commits_leaves_its_branch_unchanged() {
    let (mut fixture, root) = Fixture::with_root(&[("file", "1")]);
    fixture.host.is_finalized = true;
    fixture.commit("release", &[root], &[("file", "2")]);
    let source = fixture.commit("task", &[root], &[("other", "1")]);
    let heads = fixture.list_open_heads();
    fixture.submit(source, "release");
    fixture.propose_all();
    assert!(!fixture.host.entries.is_empty());
    fixture.elect_leader();
    fixture.run_until_idle();
    assert!(!fixture.records.contains_key("release"));
    assert_eq!(fixture.list_open_heads(), heads);
}

#[test]
#[should_panic(expected = "known issue: the uncommitted first tip is an open head")]
fn first_landing_that_never_commits_gives_an_abandoned_branch_no_head() {
    let (mut fixture, root) = Fixture::with_root(&[("file", "1")]);
    fixture.host.is_finalized = true;
    let abandoned = fixture.commit("release", &[root], &[("file", "2")]);
    fixture.close_head(abandoned);
    let source = fixture.commit("task", &[root], &[("other", "1")]);
    let heads = fixture.list_open_heads();
    fixture.submit(source, "release");
    fixture.propose_all();
    assert!(!fixture.host.entries.is_empty());
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(
        fixture.list_open_heads(),
        heads,
        "known issue: the uncommitted first tip is an open head"
    );
}
