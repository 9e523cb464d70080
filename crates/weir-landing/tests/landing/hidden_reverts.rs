//! Reverts of a task that the tip's content alone does not show.

use weir_protocol::{LandingOutcome, RefusalReason};

use crate::support::Fixture;

/// A task on `branch` changes a file from `versions[0]` to `versions[1]`, and others land each later version.
/// An empty version is an absent file. Returns whether the task's next commit is refused.
fn is_continuation_refused(branch: &str, versions: &[&str]) -> bool {
    let root_files = [("base", "base"), ("file", versions[0])];
    let (mut fixture, root) =
        Fixture::with_root(&root_files[..1 + usize::from(!versions[0].is_empty())]);
    fixture.host.is_finalized = true;
    let task = fixture.commit(branch, &[root], &[("file", versions[1])]);
    let mut tip = fixture.land_cleanly(task);
    for (index, version) in versions[2..].iter().enumerate() {
        let commit = fixture.commit(&format!("step-{index}"), &[tip], &[("file", version)]);
        tip = fixture.land_cleanly(commit);
    }
    let fix = fixture.commit(branch, &[task], &[("fix", "fix")]);
    let ticket = fixture.land(fix, "main");
    match fixture.get_outcome(ticket) {
        LandingOutcome::Refused {
            reason: RefusalReason::RevertedWork,
            ..
        } => true,
        LandingOutcome::Landed { .. } => false,
        outcome => panic!("{versions:?}: {outcome:?}"),
    }
}

#[test]
fn edit_beside_a_hunk_does_not_hide_its_later_revert() {
    for versions in [
        ["a\n", "a\ntask\n", "a\ntask\nother\n", "a\nother\n"],
        ["a\nb\n", "a\ntask\nb\n", "other\ntask\nb\n", "other\nb\n"],
        ["a\nb\n", "task\nb\n", "task\nother\n", "a\nother\n"],
        ["a\nb\n", "a\n", "a\nother\n", "a\nb\nother\n"],
    ] {
        assert!(
            !is_continuation_refused("task", &versions[..3]),
            "{versions:?}"
        );
        assert!(is_continuation_refused("task", &versions), "{versions:?}");
        let restored = [&versions[..], &[versions[2]]].concat();
        assert!(!is_continuation_refused("task", &restored), "{restored:?}");
    }
}

#[test]
fn line_that_equals_a_deleted_one_is_not_taken_for_a_revert() {
    for versions in [
        ["a\n\n", "a\n", "a\nx\ny\n", "a\n\nx\ny\n"],
        ["a\npass\n", "a\n", "a\nx\ny\n", "a\nx\npass\ny\n"],
    ] {
        assert!(!is_continuation_refused("task", &versions), "{versions:?}");
    }
}

#[test]
fn later_edit_does_not_hide_the_revert_of_a_whole_file() {
    for [old, new, edit] in [
        ["old", "", "edit"],
        ["", "new", "edit"],
        ["\0old", "\0new", "\0edit"],
    ] {
        for (versions, is_refused) in [
            (&[old, new, old, edit][..], true),
            (&[old, new, edit], false),
            (&[old, new, old, new, edit], false),
            (&[old, new, edit, old, edit], false),
            (&[old, new, old, edit, old, edit], true),
        ] {
            assert_eq!(
                is_continuation_refused("task", versions),
                is_refused,
                "{versions:?}"
            );
        }
    }
}

#[test]
fn task_that_was_restored_with_an_edit_continues_after_a_later_edit() {
    let (mut fixture, root) = Fixture::with_root(&[("file", "old\n")]);
    let task = fixture.commit("task", &[root], &[("file", "new\n")]);
    let tip = fixture.land_cleanly(task);
    let revert = fixture.commit("revert", &[tip], &[("file", "old\n")]);
    let tip = fixture.land_cleanly(revert);
    let fix = fixture.commit("task", &[task], &[("file", "fixed\n")]);
    let restoration = fixture.commit("restoration", &[tip, fix], &[("file", "fixed\n")]);
    let tip = fixture.land_cleanly(restoration);
    let edit = fixture.commit("edit", &[tip], &[("file", "edited\n")]);
    fixture.land_cleanly(edit);
    let continuation = fixture.commit("task", &[fix], &[("other", "other")]);
    fixture.land_cleanly(continuation);
}

#[test]
fn child_of_a_reverted_fast_forward_is_refused() {
    assert!(is_continuation_refused("main", &["old", "new", "old"]));
    assert!(!is_continuation_refused("main", &["old", "new", "edit"]));
}

#[test]
fn later_descendant_of_a_reverted_fast_forward_is_refused_once_finalized() {
    for (is_finalized, has_merged_landing) in [(false, false), (true, false), (true, true)] {
        let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
        fixture.host.is_finalized = is_finalized;
        let first = fixture.commit("main", &[root], &[("first", "first")]);
        let mut tip = fixture.land_cleanly(first);
        if has_merged_landing {
            let other = fixture.commit("other", &[tip], &[("other", "other")]);
            fixture.land_cleanly(other);
        }
        let second = fixture.commit("main", &[first], &[("second", "second")]);
        tip = fixture.land_cleanly(second);
        assert_eq!(tip != second, has_merged_landing);
        let revert = fixture.commit("revert", &[tip], &[("first", "")]);
        fixture.land_cleanly(revert);
        let third = fixture.commit("main", &[second], &[("third", "third")]);
        let ticket = fixture.land(third, "main");
        match fixture.get_outcome(ticket) {
            LandingOutcome::Refused { reason, .. } if is_finalized => {
                assert_eq!(reason, RefusalReason::RevertedWork);
            }
            LandingOutcome::Landed { .. } if !is_finalized => {}
            outcome => panic!("is_finalized={is_finalized}: {outcome:?}"),
        }
    }
}

#[test]
fn commit_on_main_lands_although_a_recent_file_of_its_author_was_deleted() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    fixture.host.is_finalized = true;
    let first = fixture.commit("main", &[root], &[("old", "old")]);
    let second = fixture.commit("main", &[first], &[("second", "second")]);
    let replacement = fixture.commit("main", &[second], &[("new", "new"), ("old", "")]);
    fixture.land_cleanly(replacement);
    let unrelated = fixture.commit("main", &[second], &[("unrelated", "unrelated")]);
    fixture.land_cleanly(unrelated);
}

#[test]
fn deleted_line_that_returns_between_two_edits_is_a_revert() {
    let versions = ["a\nb\nc\n", "a\nc\n", "x\ny\n", "x\nb\ny\n", "x\ny\n"];
    assert!(is_continuation_refused("task", &versions[..4]));
    assert!(!is_continuation_refused("task", &versions[..3]));
    assert!(!is_continuation_refused("task", &versions));
}

#[test]
fn revert_of_the_first_of_many_landings_refuses_the_task() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let (mut task, mut tip) = (root, root);
    let landing_count =
        std::env::var("WEIR_LANDING_COUNT").map_or(40, |text| text.parse().unwrap());
    for index in 0..landing_count {
        task = fixture.commit(
            "task",
            &[task],
            &[(&format!("part-{index}"), &index.to_string())],
        );
        tip = fixture.land_cleanly(task);
    }
    let revert = fixture.commit("revert", &[tip], &[("part-0", "")]);
    fixture.land_cleanly(revert);
    let fix = fixture.commit("task", &[task], &[("fix", "fix")]);
    let start_time = std::time::Instant::now();
    let ticket = fixture.land(fix, "main");
    let outcome = fixture.get_outcome(ticket);
    println!("the refusal took {:?}", start_time.elapsed());
    assert!(
        matches!(
            outcome,
            LandingOutcome::Refused {
                reason: RefusalReason::RevertedWork,
                ..
            }
        ),
        "{outcome:?}"
    );
}
