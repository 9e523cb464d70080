//! What single requests are answered with.

use weir_format::{Id, LandingTerm};
use weir_landing::build_closing_manifest;
use weir_protocol::{LandingKind, LandingOutcome, LandingRequest, RefusalReason};

use crate::support::{Fixture, UNIX_TIME, make_text};

#[test]
fn moved_empty_file_is_not_taken_for_a_revert() {
    for (new_path, is_refused) in [("new/__init__.py", false), ("other", true)] {
        let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
        let task = fixture.commit_empty_file("task", root, [None, Some("old/__init__.py")]);
        let landing = fixture.land_cleanly(task);
        let paths = [Some("old/__init__.py"), Some(new_path)];
        let rename = fixture.commit_empty_file("other", landing, paths);
        fixture.land_cleanly(rename);
        let fix = fixture.commit("task", &[task], &[("fix", "fix")]);
        let ticket = fixture.land(fix, "main");
        let outcome = fixture.get_outcome(ticket);
        let actual = matches!(outcome, LandingOutcome::Refused { .. });
        assert_eq!(actual, is_refused, "{new_path}");
    }
}

#[test]
fn unrelated_empty_file_with_the_same_name_does_not_hide_a_revert() {
    let (deletion, addition) = (
        [Some("old/__init__.py"), None],
        [None, Some("new/__init__.py")],
    );
    for steps in [[deletion, addition], [addition, deletion]] {
        let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
        let task = fixture.commit_empty_file("task", root, [None, Some("old/__init__.py")]);
        let mut tip = fixture.land_cleanly(task);
        for (branch, paths) in ["first", "second"].into_iter().zip(steps) {
            let commit = fixture.commit_empty_file(branch, tip, paths);
            tip = fixture.land_cleanly(commit);
        }
        let fix = fixture.commit("task", &[task], &[("fix", "fix")]);
        let ticket = fixture.land(fix, "main");
        let outcome = fixture.get_outcome(ticket);
        assert!(
            matches!(outcome, LandingOutcome::Refused { .. }),
            "{steps:?}"
        );
    }
}

#[test]
fn unrelated_empty_file_does_not_hide_the_revert_of_a_moved_file() {
    for is_reverted in [false, true] {
        let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
        let task = fixture.commit_empty_file("task", root, [None, Some("old/empty")]);
        let mut tip = fixture.land_cleanly(task);
        let steps = [
            [Some("old/empty"), Some("moved/empty")],
            [Some("moved/empty"), Some("last/empty")],
            [None, Some("unrelated/empty")],
            [Some("last/empty"), None],
        ];
        for (index, &paths) in steps[..3 + usize::from(is_reverted)].iter().enumerate() {
            let commit = fixture.commit_empty_file(&format!("step-{index}"), tip, paths);
            tip = fixture.land_cleanly(commit);
        }
        let fix = fixture.commit("task", &[task], &[("fix", "fix")]);
        let ticket = fixture.land(fix, "main");
        let is_refused = matches!(fixture.get_outcome(ticket), LandingOutcome::Refused { .. });
        assert_eq!(is_refused, is_reverted);
    }
}

#[test]
fn unrelated_empty_file_does_not_hide_a_revert_that_is_not_stored_yet() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let task = fixture.commit_empty_file("task", root, [None, Some("old/empty")]);
    let tip = fixture.land_cleanly(task);
    let addition = fixture.commit_empty_file("addition", tip, [None, Some("new/empty")]);
    let tip = fixture.land_cleanly(addition);
    let revert = fixture.commit_empty_file("revert", tip, [Some("old/empty"), None]);
    let fix = fixture.commit("task", &[task], &[("fix", "fix")]);
    let [_, ticket] = [revert, fix].map(|source| {
        let ticket = fixture.submit(source, "main");
        fixture.run_jobs();
        ticket
    });
    fixture.drain();
    let outcome = fixture.get_outcome(ticket);
    assert!(
        matches!(outcome, LandingOutcome::Refused { .. }),
        "{outcome:?}"
    );
}

#[test]
fn refusal_names_every_reverted_landing_of_a_task_oldest_first() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let mut source = root;
    let landings = ["first", "second"].map(|name| {
        source = fixture.commit("task", &[source], &[(name, name)]);
        fixture.land_cleanly(source)
    });
    let revert = fixture.commit("main", &landings[1..], &[("first", ""), ("second", "")]);
    fixture.land_cleanly(revert);
    let fix = fixture.commit("task", &[source], &[("fix", "fix")]);
    let ticket = fixture.land(fix, "main");
    let LandingOutcome::Refused { message, .. } = fixture.get_outcome(ticket) else {
        panic!("the fix was not refused");
    };
    let [first, second] = landings;
    let expected = format!("cherry-pick {first} && weir cherry-pick {second} &&");
    assert!(message.contains(&expected), "{message}");
}

#[test]
fn edit_at_a_reverted_hunk_does_not_hide_the_revert() {
    for (versions, is_refused) in [
        (&["a\n", "a\nother\n"][..], true),
        (&["a\nother\n"], false),
        (&["a\n", "a\nfeature\n", "a\nother\n"], false),
    ] {
        let (mut fixture, root) = Fixture::with_root(&[("list", "a\n")]);
        let task = fixture.commit("task", &[root], &[("list", "a\nfeature\n")]);
        let mut tip = fixture.land_cleanly(task);
        for text in versions {
            let edit = fixture.commit("other", &[tip], &[("list", text)]);
            tip = fixture.land_cleanly(edit);
        }
        let fix = fixture.commit("task", &[task], &[("fix", "fix")]);
        let ticket = fixture.land(fix, "main");
        let outcome = fixture.get_outcome(ticket);
        let actual = matches!(outcome, LandingOutcome::Refused { .. });
        assert_eq!(actual, is_refused, "{versions:?}");
    }
}

#[test]
fn landing_has_the_old_tip_first_the_source_author_and_the_leader_time() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    fixture.time_microseconds = (UNIX_TIME as i64 + 86_400) * 1_000_000;
    let source = fixture.commit("task", &[root], &[("file", "work")]);
    let landing = fixture.land_cleanly(source);
    let header = fixture.read_header(landing);
    assert_eq!(header.parents, [root, source]);
    assert_eq!(header.baseline, Some(root));
    assert_eq!(header.branch, "main");
    assert_eq!(header.author, "author of task");
    assert_eq!(header.message, "Merge task into main");
    assert_eq!(header.time_microseconds, UNIX_TIME as i64 * 1_000_000);
    assert_eq!(
        header.get_landing_term(),
        Some(LandingTerm { epoch: 1, term: 1 })
    );

    let source = fixture.commit("other", &[root], &[("other", "work")]);
    let request = LandingRequest {
        source,
        branch: "main".to_owned(),
        message: Some("Text".to_owned()),
        limits: Default::default(),
        requested_by: None,
        kind: LandingKind::Explicit,
    };
    fixture.leader.land(100, request);
    fixture.drain();
    assert_eq!(
        fixture.read_header(fixture.get_landing(100).0).message,
        "Text"
    );
    assert_eq!(fixture.list_paths("main"), ["base", "file", "other"]);
}

#[test]
fn repeated_request_gets_the_landing_that_brought_the_source_in_under_any_leader() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let first = fixture.commit("task", &[root], &[("a", "a")]);
    let second = fixture.commit("task", &[first], &[("b", "b")]);
    let landing = fixture.land_cleanly(second);
    let other = fixture.commit("other", &[root], &[("c", "c")]);
    let tip = fixture.land_cleanly(other);
    for _ in 0..2 {
        for (source, expected_id) in [
            (first, landing),
            (second, landing),
            (landing, landing),
            (root, root),
            (other, tip),
        ] {
            let ticket = fixture.land(source, "main");
            assert_eq!(fixture.get_landing(ticket), (expected_id, true));
        }
        fixture.elect_leader();
    }
    assert_eq!(fixture.get_tip("main"), tip);
}

#[test]
fn work_on_a_landed_branch_continues_from_its_landed_commit() {
    let (mut fixture, root) = Fixture::with_root(&[("file", "zero\n")]);
    let first = fixture.commit("task", &[root], &[("file", "one\n")]);
    fixture.land_cleanly(first);
    let second = fixture.commit("task", &[first], &[("file", "two\n")]);
    fixture.land_cleanly(second);
    assert_eq!(fixture.read_text("file"), "two\n");
}

#[test]
fn source_with_two_merge_bases_lands() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "0"), ("b", "0")]);
    let other = fixture.commit("other", &[root], &[("a", "1")]);
    let earlier_tip = fixture.land_cleanly(other);
    let first = fixture.commit("task", &[root], &[("b", "1")]);
    let merge = fixture.commit("task", &[first, earlier_tip], &[("a", "1")]);
    let second = fixture.commit("task", &[merge], &[("a", "2"), ("b", "2")]);
    let tickets = [first, second].map(|source| fixture.submit(source, "main"));
    fixture.drain();
    assert_eq!(
        fixture.get_landing(tickets[1]),
        (fixture.get_tip("main"), false)
    );
    assert_eq!(["a", "b"].map(|path| fixture.read_text(path)), ["2", "2"]);
}

#[test]
fn edit_follows_a_file_that_the_tip_has_renamed() {
    let text = make_text(30, &[]);
    let (mut fixture, root) = Fixture::with_root(&[("old", &text)]);
    let rename = fixture.commit("rename", &[root], &[("old", ""), ("new", &text)]);
    let edited_text = make_text(30, &[(5, "edit")]);
    let edit = fixture.commit("edit", &[root], &[("old", &edited_text)]);
    fixture.land_cleanly(rename);
    fixture.land_cleanly(edit);
    assert_eq!(fixture.list_paths("main"), ["new"]);
    assert_eq!(fixture.read_text("new"), edited_text);
}

#[test]
fn only_a_first_parent_descendant_on_the_branch_becomes_the_tip_itself() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let first = fixture.commit("main", &[root], &[("a", "a")]);
    let side = fixture.commit("side", &[root], &[]);
    let merge = fixture.commit("main", &[first, side], &[]);
    let last = fixture.commit("main", &[merge], &[("b", "b")]);
    assert_eq!(fixture.land_cleanly(last), last);
    let ticket = fixture.land(side, "main");
    assert_eq!(fixture.get_landing(ticket), (merge, true));

    let make_sources: [fn(&mut Fixture, Id, Id) -> Id; 4] = [
        |fixture, tip, fork| fixture.commit("main", &[fork, tip], &[]),
        // Both parents are on the branch, so their order means nothing.
        |fixture, tip, fork| fixture.commit("main", &[tip, fork], &[]),
        |_, _, fork| fork,
        |fixture, tip, fork| {
            let task = fixture.commit("task", &[tip], &[]);
            let child = fixture.commit("main", &[task], &[]);
            let closing = build_closing_manifest(
                &fixture.store.get_manifest_info(fork).unwrap().unwrap(),
                false,
            );
            fixture.write_manifest(Vec::new(), closing.unwrap());
            child
        },
    ];
    for make_source in make_sources {
        let tip = fixture.get_tip("main");
        let fork = fixture.commit("main", &[root], &[]);
        let source = make_source(&mut fixture, tip, fork);
        let landing = fixture.land_cleanly(source);
        assert_eq!(fixture.read_header(landing).parents, [tip, source]);
        assert!(!fixture.list_open_heads().contains(&tip));
    }
}

#[test]
fn invalid_requests_are_refused_and_change_nothing() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let unrelated = fixture.commit("main", &[], &[("note", "note")]);
    let task = fixture.commit("task", &[root], &[("a", "a")]);
    let closing = build_closing_manifest(
        &fixture.store.get_manifest_info(root).unwrap().unwrap(),
        false,
    );
    let closing = fixture.write_manifest(Vec::new(), closing.unwrap());
    let records = fixture.records.clone();
    for (source, branch, expected_reason) in [
        (unrelated, "main", RefusalReason::UnrelatedHistories),
        (closing, "main", RefusalReason::ClosingManifest),
        (closing, "task", RefusalReason::ClosingManifest),
        (task, "master", RefusalReason::UnknownBranch),
    ] {
        let ticket = fixture.land(source, branch);
        let outcome = fixture.get_outcome(ticket);
        assert!(
            matches!(outcome, LandingOutcome::Refused { reason, .. } if reason == expected_reason),
            "{outcome:?}"
        );
    }
    assert_eq!(fixture.records, records);
    fixture.land_cleanly(task);
    assert_eq!(fixture.list_paths("main"), ["a", "base"]);
}

#[test]
fn edit_that_equals_the_virtual_base_conflicts_instead_of_being_dropped() {
    let (mut fixture, root) = Fixture::with_root(&[("file", "old\n")]);
    let [change, repeat] =
        ["change", "repeat"].map(|name| fixture.commit(name, &[root], &[("file", "new\n")]));
    let revert = fixture.commit("change", &[change], &[("file", "old\n")]);
    // Each task merges the revert last, and so has no change. The merge of their bases has it.
    let [idle, task] = ["idle", "task"].map(|name| {
        let merge = fixture.commit(name, &[change, repeat], &[]);
        fixture.commit(name, &[merge, revert], &[("file", "old\n")])
    });
    let edit = fixture.commit("task", &[task], &[("file", "new\n")]);
    // The edit gets its second base while it is queued, from a tip that is not stored yet.
    fixture.submit(idle, "main");
    let ticket = fixture.submit(edit, "main");
    fixture.run_until_idle();
    let outcome = fixture.get_outcome(ticket);
    assert!(outcome.find_conflicts().is_some(), "{outcome:?}");
}

#[test]
fn edit_that_lands_while_a_merge_on_a_virtual_base_is_prepared_is_not_dropped() {
    for job_count in 0..8 {
        land_edit_during_job(job_count);
    }
}

/// Runs `job_count` jobs of a landing with two bases, and submits an edit before the next one runs.
fn land_edit_during_job(job_count: usize) {
    let (mut fixture, root) = Fixture::with_root(&[("file", "old\n")]);
    let [change, repeat] =
        ["change", "repeat"].map(|name| fixture.commit(name, &[root], &[("file", "new\n")]));
    let revert = fixture.commit("change", &[change], &[("file", "old\n")]);
    let [idle, task] = ["idle", "task"].map(|name| {
        let merge = fixture.commit(name, &[change, repeat], &[]);
        fixture.commit(name, &[merge, revert], &[("file", "old\n")])
    });
    let tip = fixture.land_cleanly(task);
    let edit = fixture.commit("main", &[tip], &[("file", "new\n")]);
    let idle_ticket = fixture.submit(idle, "main");
    fixture.poll();
    for _ in 0..job_count {
        if let Some(job) = fixture.host.jobs.pop_front() {
            fixture.run_job(job);
        }
    }
    let delayed_jobs = std::mem::take(&mut fixture.host.jobs);
    let edit_ticket = fixture.submit(edit, "main");
    fixture.run_jobs();
    fixture.host.jobs.extend(delayed_jobs);
    fixture.run_until_idle();
    let (edit_landing_id, _) = fixture.get_landing(edit_ticket);
    assert_eq!(fixture.read_text("file"), "new\n", "job_count {job_count}");
    // The edit is a fast-forward only if it lands first.
    let outcome = fixture.get_outcome(idle_ticket);
    assert_eq!(outcome.find_conflicts().is_some(), edit_landing_id == edit);
}
