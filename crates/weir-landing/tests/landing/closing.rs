//! Which heads a leader closes.

use weir_format::{Id, LandingTerm, Manifest, ManifestHeader};
use weir_landing::build_closing_manifest;

use crate::support::Fixture;

#[test]
fn next_leader_closes_the_sources_that_its_predecessor_left_open() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let [first, second, unlanded] =
        ["a", "b", "c"].map(|name| fixture.commit(name, &[root], &[(name, name)]));
    fixture.land_cleanly(first);
    fixture.submit(second, "main");
    fixture.drain();
    let tip = fixture.get_tip("main");
    assert_eq!(fixture.list_open_heads(), [second, unlanded, tip]);
    fixture.elect_leader();
    fixture.drain();
    assert_eq!(fixture.list_open_heads(), [unlanded, tip]);
    for source in [first, second] {
        let info = fixture.store.get_manifest_info(source).unwrap().unwrap();
        let closing = build_closing_manifest(&info, true).unwrap();
        assert_eq!(
            fixture.read_header(closing.id()).get_landed_source(),
            Some(source)
        );
    }
}

#[test]
fn deposed_proposals_are_closed_and_a_fork_that_they_retired_is_landed() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let task = fixture.commit("task", &[root], &[("task", "task")]);
    let other = fixture.commit("other", &[root], &[("other", "other")]);
    let fork = fixture.commit("main", &[root], &[("fork", "fork")]);
    let committed_tip = fixture.land_cleanly(other);
    fixture.submit(fork, "main");
    fixture.submit(task, "main");
    fixture.propose_all();
    assert_eq!(fixture.host.entries.len(), 2);
    fixture.elect_leader();
    fixture.run_until_idle();
    let tip = fixture.get_tip("main");
    assert_eq!(fixture.read_header(tip).parents, [committed_tip, fork]);
    assert_eq!(fixture.list_open_heads(), [tip, task]);
}

#[test]
fn late_proposal_is_closed_only_if_its_term_is_over_within_this_epoch() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    fixture.elect_leader();
    fixture.run_until_idle();
    for (epoch, term, is_closed) in [
        (1, 1, true),
        (1, 2, false),
        (1, 3, false),
        (0, 1, false),
        (2, 1, false),
    ] {
        let mut header = ManifestHeader {
            parents: vec![root],
            branch: "main".to_owned(),
            ..ManifestHeader::default()
        };
        header.mark_landing(LandingTerm { epoch, term });
        let proposal = fixture.write_manifest(Vec::new(), Manifest::build(&header, []).unwrap());
        fixture.run_until_idle();
        assert_eq!(
            !fixture.list_open_heads().contains(&proposal),
            is_closed,
            "epoch {epoch}, term {term}"
        );
    }
}

#[test]
fn tip_that_is_landed_into_another_branch_stays_open() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    fixture.commit("release", &[root], &[("version", "1")]);
    let tip = fixture.commit("main", &[root], &[("fix", "fix")]);
    fixture.land_cleanly(tip);
    fixture.land(tip, "release");
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.list_paths("release"), ["base", "fix", "version"]);
    assert_eq!(fixture.list_open_heads(), [tip, fixture.get_tip("release")]);
}

#[test]
fn landing_that_the_first_tip_reaches_through_another_branch_is_not_closed() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let task = fixture.commit("task", &[root], &[("task", "task")]);
    let landing = fixture.land_cleanly(task);
    fixture.set_protection("main", false);
    let child = fixture.commit("other", &[landing], &[("child", "child")]);
    let header = ManifestHeader {
        parents: vec![child],
        branch: "main".to_owned(),
        time_microseconds: fixture.read_header(landing).time_microseconds + 1,
        ..ManifestHeader::default()
    };
    let first_tip = fixture.write_manifest(Vec::new(), Manifest::build(&header, []).unwrap());
    fixture.run_until_idle();
    fixture.set_protection("main", true);
    fixture.run_until_idle();
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.get_tip("main"), first_tip);
    assert!(fixture.list_open_heads().contains(&landing));
}

#[test]
fn descendant_of_a_deposed_proposal_lands_as_a_merge() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let task = fixture.commit("task", &[root], &[("task", "task")]);
    fixture.submit(task, "main");
    fixture.propose_all();
    let proposal = fixture.host.entries[0].0.get_tip().unwrap();
    let child = fixture.commit("other", &[proposal], &[("child", "child")]);
    let source = fixture.commit("main", &[child], &[("source", "source")]);
    fixture.elect_leader();
    fixture.run_until_idle();
    assert!(!fixture.list_open_heads().contains(&proposal));
    let tip = fixture.land_cleanly(source);
    assert_eq!(fixture.read_header(tip).parents, [root, source]);
    assert_eq!(
        fixture.list_paths("main"),
        ["base", "child", "source", "task"]
    );
}

#[test]
fn fork_that_a_deposed_proposal_retired_as_its_first_parent_is_landed() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let task = fixture.commit("task", &[root], &[("task", "task")]);
    let fork = fixture.commit("main", &[root], &[("fork", "fork")]);
    fixture.submit(fork, "main");
    fixture.propose_all();
    fixture.submit(task, "main");
    fixture.propose_all();
    assert_eq!(fixture.host.entries.len(), 2);
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.list_paths("main"), ["base", "fork"]);
}

#[test]
fn closed_fork_that_a_deposed_proposal_retired_stays_abandoned() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let other = fixture.commit("other", &[root], &[("other", "other")]);
    let tip = fixture.land_cleanly(other);
    let fork = fixture.commit("main", &[root], &[("fork", "fork")]);
    fixture.submit(fork, "main");
    fixture.propose_all();
    fixture.close_head(fork);
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.get_tip("main"), tip);
    assert_eq!(fixture.list_open_heads(), []);
}

#[test]
fn retired_fork_of_a_revoked_token_is_listed_again_and_not_landed() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let other = fixture.commit("other", &[root], &[("other", "other")]);
    let tip = fixture.land_cleanly(other);
    fixture.token_name = Some(crate::support::REVOKED_TOKEN_NAME);
    let fork = fixture.commit("main", &[root], &[("fork", "fork")]);
    fixture.submit(fork, "main");
    fixture.propose_all();
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.get_tip("main"), tip);
    let heads = fixture.list_open_heads();
    assert_eq!(fixture.read_header(heads[0]).parents, [fork]);
}

#[test]
fn source_that_landed_in_an_earlier_epoch_is_closed() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let task = fixture.commit("task", &[root], &[("task", "task")]);
    let mut header = ManifestHeader {
        parents: vec![root, task],
        baseline: Some(task),
        branch: "main".to_owned(),
        ..ManifestHeader::default()
    };
    header.mark_landing(LandingTerm { epoch: 0, term: 9 });
    let tip = fixture.write_manifest(Vec::new(), Manifest::build(&header, []).unwrap());
    fixture.records.get_mut("main").unwrap().state = weir_protocol::BranchState::Tip(tip);
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.list_open_heads(), [tip]);
}

#[test]
fn a_closing_manifest_abandons_each_of_its_parents() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let forks = ["a", "b"].map(|name| fixture.commit("main", &[root], &[(name, name)]));
    let mut header = fixture.read_header(forks[0]);
    (header.parents, header.baseline, header.closed) = (forks.to_vec(), Some(forks[0]), true);
    fixture.write_manifest(
        Vec::new(),
        weir_format::Manifest::build(&header, []).unwrap(),
    );
    for fork in forks {
        assert!(weir_landing::is_abandoned(&fixture.store, fork, Some(root)).unwrap());
    }
}

#[test]
fn source_is_closed_although_a_refused_request_named_its_branch_meanwhile() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let source = fixture.commit("task", &[root], &[("task", "task")]);
    let unrelated = fixture.commit("other", &[], &[("other", "other")]);
    fixture.run_until_idle();
    fixture.submit(source, "main");
    fixture.drain();
    fixture.submit(unrelated, "task");
    fixture.now += std::time::Duration::from_secs(1);
    fixture.run_until_idle();
    assert!(!fixture.list_open_heads().contains(&source));
}

/// Stores a landing on `main` that the leader of the first term wrote.
fn write_proposal(fixture: &mut Fixture, tip: Id, source: Id) -> Id {
    let mut header = ManifestHeader {
        parents: vec![tip, source],
        baseline: Some(tip),
        branch: "main".to_owned(),
        ..ManifestHeader::default()
    };
    header.mark_landing(LandingTerm { epoch: 1, term: 1 });
    fixture.write_manifest(Vec::new(), Manifest::build(&header, []).unwrap())
}

#[test]
fn uncommitted_landing_that_arrives_after_the_end_of_its_protection_is_closed() {
    for source_branch in ["task", "main"] {
        let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
        let other = fixture.commit("other", &[root], &[("other", "other")]);
        let tip = fixture.land_cleanly(other);
        let source = fixture.commit(source_branch, &[root], &[("task", "task")]);
        fixture.elect_leader();
        fixture.set_protection("main", false);
        assert!(fixture.store.is_head(tip).unwrap());
        let proposal = write_proposal(&mut fixture, tip, source);
        fixture.run_until_idle();
        let mut heads = fixture.list_open_heads();
        assert!(!heads.contains(&proposal));
        // An empty child represents each head that the proposal retired.
        for head in heads.iter_mut().filter(|head| **head != source) {
            *head = fixture.read_header(*head).parents[0];
        }
        assert!(
            heads == [tip, source] || heads == [source, tip],
            "{heads:?}"
        );
    }
}

#[test]
fn uncommitted_landing_is_closed_although_an_earlier_leader_ended_its_protection() {
    for arrives_before_election in [false, true] {
        let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
        let source = fixture.commit("task", &[root], &[("task", "task")]);
        fixture.elect_leader();
        fixture.set_protection("main", false);
        fixture.elect_leader();
        fixture.run_until_idle();
        let proposal = write_proposal(&mut fixture, root, source);
        if arrives_before_election {
            fixture.elect_leader();
        }
        fixture.run_until_idle();
        assert!(!fixture.list_open_heads().contains(&proposal));
    }
}

#[test]
fn later_leader_leaves_the_last_tip_of_an_unprotected_branch_open() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let source = fixture.commit("task", &[root], &[("task", "task")]);
    let tip = fixture.land_cleanly(source);
    fixture.set_protection("main", false);
    fixture.run_until_idle();
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.list_open_heads(), [tip]);
}

#[test]
fn uncommitted_landing_does_not_reopen_an_unprotected_branch_that_has_landed() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    fixture.commit("release", &[root], &[("release", "release")]);
    fixture.set_protection("release", true);
    let source = fixture.commit("task", &[root], &[("task", "task")]);
    fixture.elect_leader();
    fixture.set_protection("main", false);
    let fix = fixture.commit("main", &[root], &[("fix", "fix")]);
    fixture.land(fix, "release");
    fixture.run_until_idle();
    let expected_heads = fixture.list_open_heads();
    assert!(!expected_heads.contains(&fix));
    write_proposal(&mut fixture, root, source);
    fixture.run_until_idle();
    assert_eq!(fixture.list_open_heads(), expected_heads);
}

#[test]
fn source_with_a_child_is_closed_before_its_landing_is_answered() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let source = fixture.commit("task", &[root], &[("task", "first")]);
    let child = fixture.commit("task", &[source], &[("task", "second")]);
    fixture.run_until_idle();
    fixture.submit(source, "main");
    // No time passes, so only a closing that an answer waits for is written.
    fixture.drain();
    let info = fixture.store.get_manifest_info(source).unwrap().unwrap();
    let closing_id = build_closing_manifest(&info, true).unwrap().id();
    assert!(fixture.store.is_visible(closing_id).unwrap());
    assert_eq!(fixture.list_open_heads(), [fixture.get_tip("main"), child]);
}

#[test]
fn unprotect_directly_after_a_fast_forward_leaves_the_tip_open() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    fixture.run_until_idle();
    let tip = fixture.commit("main", &[root], &[("work", "work")]);
    fixture.submit(tip, "main");
    fixture.drain();
    fixture.leader.set_protection(u64::MAX, "main", None);
    fixture.drain();
    fixture.run_until_idle();
    assert!(!fixture.records["main"].is_protected());
    assert_eq!(fixture.list_open_heads(), [tip]);
}

#[test]
fn former_tip_stays_open_if_its_branch_has_a_request_while_sources_are_closed() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    fixture.run_until_idle();
    let tip = fixture.commit("main", &[root], &[("work", "work")]);
    fixture.submit(tip, "main");
    fixture.drain();
    fixture.leader.set_protection(u64::MAX, "main", None);
    fixture.drain();
    fixture.leader.set_protection(u64::MAX - 1, "main", None);
    fixture.now += std::time::Duration::from_secs(1);
    fixture.run_until_idle();
    assert_eq!(fixture.list_open_heads(), [tip]);
}

#[test]
fn tip_is_closed_across_an_election_only_if_it_landed_after_its_protection() {
    for lands_while_protected in [true, false] {
        let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
        let tip = fixture.commit("feature", &[root], &[("work", "work")]);
        fixture.set_protection("feature", true);
        if lands_while_protected {
            fixture.land_cleanly(tip);
        }
        fixture.run_until_idle();
        fixture.set_protection("feature", false);
        fixture.run_until_idle();
        if !lands_while_protected {
            fixture.submit(tip, "main");
            fixture.drain();
        }
        fixture.elect_leader();
        fixture.run_until_idle();
        assert_eq!(
            fixture.list_open_heads().contains(&tip),
            lands_while_protected
        );
    }
}

#[test]
fn repeated_landing_of_a_former_tip_leaves_it_open() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let tip = fixture.commit("feature", &[root], &[("work", "work")]);
    fixture.set_protection("feature", true);
    let landing_id = fixture.land_cleanly(tip);
    fixture.set_protection("feature", false);
    let ticket = fixture.submit(tip, "main");
    fixture.run_until_idle();
    assert_eq!(fixture.get_landing(ticket), (landing_id, true));
    assert!(fixture.list_open_heads().contains(&tip));
}

/// Makes `count` landings of an earlier epoch the mainline of `main`, and returns their sources, oldest first.
fn write_earlier_landings(fixture: &mut Fixture, root: Id, count: usize) -> Vec<Id> {
    let (mut tip, mut source_ids) = (root, Vec::new());
    for index in 0..count {
        let source_id = fixture.commit(&format!("task-{index}"), &[root], &[]);
        let mut header = ManifestHeader {
            parents: vec![tip, source_id],
            baseline: Some(root),
            branch: "main".to_owned(),
            ..ManifestHeader::default()
        };
        header.mark_landing(LandingTerm { epoch: 0, term: 0 });
        tip = fixture.write_manifest(Vec::new(), Manifest::build(&header, []).unwrap());
        source_ids.push(source_id);
    }
    fixture.records.get_mut("main").unwrap().state = weir_protocol::BranchState::Tip(tip);
    fixture.host.writer.request_mainline_index("main", tip);
    fixture.host.writer.run_jobs().unwrap();
    source_ids
}

#[test]
fn open_source_is_closed_however_many_later_ones_are_closed() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let source_ids = write_earlier_landings(&mut fixture, root, 1100);
    for &id in &source_ids[1..] {
        let source = fixture.store.get_manifest_info(id).unwrap().unwrap();
        fixture.write_manifest(Vec::new(), build_closing_manifest(&source, true).unwrap());
    }
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.list_open_heads(), [fixture.get_tip("main")]);
}

/// Returns how many jobs of a new leader precede the closing of a source that is `age_hours` older than the tip, and whose
/// branch sorts behind 10,000 old heads.
fn count_jobs_until_closed(age_hours: i64) -> usize {
    const HOUR_MICROSECONDS: i64 = 3600 * 1_000_000;
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let source_ids = write_earlier_landings(&mut fixture, root, 1100);
    let read_info = |fixture: &Fixture, id| fixture.store.get_manifest_info(id).unwrap().unwrap();
    for &id in &source_ids[1..] {
        let closing = build_closing_manifest(&read_info(&fixture, id), true).unwrap();
        fixture.write_manifest(Vec::new(), closing);
    }
    let source_time = read_info(&fixture, source_ids[0]).time_microseconds;
    let build_commit = |branch: String, parent, hours: i64| {
        let header = ManifestHeader {
            parents: vec![parent],
            baseline: Some(root),
            branch,
            time_microseconds: source_time + hours * HOUR_MICROSECONDS,
            ..ManifestHeader::default()
        };
        let manifest = Manifest::build(&header, []).unwrap();
        (manifest.id(), manifest)
    };
    let (tip, manifest) = build_commit("main".to_owned(), fixture.get_tip("main"), age_hours);
    fixture.write_manifest(Vec::new(), manifest);
    for index in 0..10_000 {
        fixture.write_manifest(Vec::new(), build_commit(format!("old-{index}"), root, -2).1);
    }
    fixture.records.get_mut("main").unwrap().state = weir_protocol::BranchState::Tip(tip);
    fixture.host.writer.request_mainline_index("main", tip);
    fixture.host.writer.run_jobs().unwrap();
    fixture.elect_leader();
    let is_closed = |_: &usize| {
        fixture.now += std::time::Duration::from_secs(1);
        fixture.drain();
        !fixture.store.is_head(source_ids[0]).unwrap()
    };
    (1..20).find(is_closed).unwrap()
}

#[test]
fn new_leader_closes_recent_sources_before_it_inspects_old_heads() {
    let [recent_count, old_count] = [0, 2].map(count_jobs_until_closed);
    assert!(
        recent_count <= 2 && old_count >= 5,
        "{recent_count} and {old_count} jobs"
    );
}

#[test]
fn source_with_a_child_is_closed_however_many_later_ones_are_closed() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let source_ids = write_earlier_landings(&mut fixture, root, 1100);
    fixture.commit("task-0", &source_ids[..1], &[("task", "second")]);
    let build_closing = |fixture: &Fixture, id| {
        let source = fixture.store.get_manifest_info(id).unwrap().unwrap();
        build_closing_manifest(&source, true).unwrap()
    };
    for &id in &source_ids[1..] {
        fixture.write_manifest(Vec::new(), build_closing(&fixture, id));
    }
    fixture.elect_leader();
    fixture.run_until_idle();
    let closing_id = build_closing(&fixture, source_ids[0]).id();
    assert!(fixture.store.is_visible(closing_id).unwrap());
}

#[test]
fn repeated_landing_is_answered_while_a_new_leader_searches_for_open_heads() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let [earlier, source] = ["a", "b"].map(|name| fixture.commit(name, &[root], &[(name, name)]));
    fixture.submit(earlier, "main");
    fixture.submit(source, "main");
    fixture.drain();
    fixture.elect_leader();
    fixture.poll();
    let search_job = fixture.host.jobs.pop_front().unwrap();
    let ticket = fixture.submit(source, "main");
    fixture.run_until_idle();
    assert_eq!(fixture.get_landing(ticket), (fixture.get_tip("main"), true));
    assert!(fixture.store.is_head(earlier).unwrap());
    fixture.run_job(search_job);
    fixture.drain();
    assert_eq!(fixture.list_open_heads(), [fixture.get_tip("main")]);
}

#[test]
fn many_open_sources_are_closed_in_several_jobs_also_across_an_election() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let source_ids = write_earlier_landings(&mut fixture, root, 5000);
    let is_open = |fixture: &Fixture, id| fixture.store.is_head(id).unwrap();
    fixture.elect_leader();
    for _ in 0..10 {
        if is_open(&fixture, source_ids[0]) {
            fixture.now += std::time::Duration::from_secs(1);
            fixture.drain();
        }
    }
    let open_count = source_ids
        .iter()
        .filter(|&&id| is_open(&fixture, id))
        .count();
    assert_eq!(open_count, 5000 - 2048);
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.list_open_heads(), [fixture.get_tip("main")]);
}

/// The benchmarks' aged repository has such a history.
#[test]
fn finalized_leader_does_not_close_a_source_with_an_unnumbered_closing_manifest_again() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    for id in write_earlier_landings(&mut fixture, root, 3) {
        let source = fixture.store.get_manifest_info(id).unwrap().unwrap();
        fixture.write_manifest(Vec::new(), build_closing_manifest(&source, true).unwrap());
    }
    let visible_count = fixture.store.get_visible_count();
    fixture.host.is_finalized = true;
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.store.get_visible_count(), visible_count);
}

#[test]
fn reopening_manifest_has_the_pusher_of_its_tip_but_not_a_supplier() {
    // The second time is `Pusher::SUPPLIER_TIME`.
    for (pusher_text, expected_name) in [
        ("agent/1", Some("agent")),
        ("agent/18446744073709551615", None),
    ] {
        let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
        fixture.token_name = Some(pusher_text);
        let tip = fixture.commit("main", &[root], &[("task", "task")]);
        fixture.token_name = None;
        assert_eq!(fixture.land_cleanly(tip), tip);
        fixture.close_head(tip);
        fixture.set_protection("main", false);
        let [head] = fixture.list_open_heads()[..] else {
            panic!("main must have one open head");
        };
        assert_eq!(fixture.read_header(head).parents, [tip]);
        let name = fixture.store.find_reported_pusher(head).unwrap();
        assert_eq!(name.as_deref(), expected_name);
    }
}
