//! Concurrent landings: their order, when they are answered, and slow merges.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_history::{MergeCache, PathMergeRequest};
use weir_landing::Job;
use weir_protocol::{LandingConflict, LandingOutcome};

use crate::support::{Fixture, make_text};

/// Such a file exceeds what the sequencer reads itself.
const LARGE_LINE_COUNT: usize = 16_000;

/// Runs the sequencer once, and returns the job that it starts for its only task.
fn take_slow_job(fixture: &mut Fixture) -> Job {
    fixture.poll();
    let sequencer_job = fixture.host.jobs.pop_front().unwrap();
    fixture.run_job(sequencer_job);
    fixture.host.jobs.pop_front().unwrap()
}

#[test]
fn landings_share_a_flush_and_each_is_answered_only_once_its_own_entry_commits() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let sources = ["a", "b", "c"].map(|name| fixture.commit(name, &[root], &[(name, name)]));
    let tickets = sources.map(|source| fixture.submit(source, "main"));
    fixture.run_jobs();
    assert!(fixture.host.entries.is_empty());
    fixture.flush();
    fixture.poll();
    assert_eq!(fixture.host.entries.len(), 3);
    for (ticket, source) in tickets.into_iter().zip(sources) {
        let previous_tip = fixture.get_tip("main");
        assert!(!fixture.host.answers.contains_key(&ticket));
        fixture.commit_entry();
        assert_eq!(
            fixture.get_landing(ticket),
            (fixture.get_tip("main"), false)
        );
        assert_eq!(
            fixture.read_header(fixture.get_tip("main")).parents,
            [previous_tip, source]
        );
    }
}

#[test]
fn conflict_and_repeated_request_wait_for_the_commit_of_the_tip_that_they_saw() {
    let (mut fixture, root) = Fixture::with_root(&[("file", "base\n")]);
    let [first, second] = ["a", "b"].map(|name| fixture.commit(name, &[root], &[("file", name)]));
    let [landed, conflicted, repeated] =
        [first, second, first].map(|source| fixture.submit(source, "main"));
    fixture.propose_all();
    assert!(fixture.host.answers.range(landed..).next().is_none());
    let third = fixture.commit("c", &[root], &[("other", "c")]);
    let unaffected = fixture.submit(third, "main");
    fixture.propose_all();

    fixture.commit_entry();
    fixture.run_jobs();
    assert_eq!(
        fixture.get_landing(repeated),
        (fixture.get_landing(landed).0, true)
    );
    let expected = LandingOutcome::Conflicted {
        conflicts: vec![LandingConflict {
            path: "file".into(),
            kind: "content".to_owned(),
        }],
        record: fixture.records["main"].clone(),
    };
    assert_eq!(fixture.get_outcome(conflicted), expected);
    fixture.run_until_idle();
    assert_eq!(
        fixture.list_open_heads(),
        [second, fixture.get_landing(unaffected).0]
    );
    assert_eq!(fixture.read_text("file"), "a");
}

#[test]
fn slow_merge_delays_only_those_that_would_make_it_start_a_third_time() {
    let make_large_text = |edits: &[(usize, &str)]| make_text(LARGE_LINE_COUNT, edits);
    let (mut fixture, root) = Fixture::with_root(&[("large", &make_large_text(&[]))]);
    let submit_edit = |fixture: &mut Fixture, path: &str, text: &str| {
        let source = fixture.commit("edit", &[fixture.get_tip("main")], &[(path, text)]);
        let ticket = fixture.submit(source, "main");
        fixture.drain();
        ticket
    };
    submit_edit(&mut fixture, "large", &make_large_text(&[(10, "one")]));
    let slow_source = fixture.commit(
        "slow",
        &[root],
        &[("large", &make_large_text(&[(500, "slow")]))],
    );
    let slow = fixture.submit(slow_source, "main");

    let first_attempt = take_slow_job(&mut fixture);
    let overtaking = submit_edit(&mut fixture, "large", &make_large_text(&[(10, "two")]));
    fixture.get_landing(overtaking);
    fixture.run_job(first_attempt);

    let second_attempt = take_slow_job(&mut fixture);
    let blocked = submit_edit(&mut fixture, "large", &make_large_text(&[(10, "three")]));
    let unrelated = submit_edit(&mut fixture, "small", "small");
    fixture.get_landing(unrelated);
    assert!(
        !fixture.host.answers.contains_key(&slow) && !fixture.host.answers.contains_key(&blocked)
    );
    fixture.run_job(second_attempt);
    fixture.drain();
    assert_eq!(
        fixture.read_header(fixture.get_landing(blocked).0).parents[0],
        fixture.get_landing(slow).0
    );
    assert!(fixture.read_text("large") == make_large_text(&[(10, "three"), (500, "slow")]));
}

#[test]
fn failed_append_fails_its_batch_retryably_and_nothing_builds_on_it() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let [first, second, third] =
        ["a", "b", "c"].map(|name| fixture.commit(name, &[root], &[(name, name)]));
    fixture.submit(first, "main");
    fixture.propose_all();
    fixture.host.is_disk_full = true;
    let failed = fixture.submit(second, "main");
    fixture.run_jobs();
    assert!(
        fixture.host.answers[&failed]
            .as_ref()
            .unwrap_err()
            .code
            .is_retryable()
    );
    fixture.host.is_disk_full = false;
    fixture.land_cleanly(third);
    assert_eq!(fixture.list_paths("main"), ["a", "base", "c"]);
    fixture.land_cleanly(second);
    assert_eq!(fixture.list_paths("main"), ["a", "b", "base", "c"]);
}

/// Tasks edit one of a few regions of a few files, so most overlap and many conflict. A task conflicts exactly if
/// another has changed its region since its fork.
#[test]
fn random_schedules_agree_with_a_model_of_regions() {
    const PATHS: [&str; 3] = ["a", "b", "c"];
    let (mut landed_count, mut conflict_count) = (0, 0);
    for seed in 0..30 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let text = make_text(100, &[]);
        let (mut fixture, _) = Fixture::with_root(&PATHS.map(|path| (path, text.as_str())));
        let mut tasks = BTreeMap::new();
        let mut requests = BTreeMap::new();
        for step in 0..600 {
            match random.random_range(0..100) {
                0..15 => {
                    let (path, line_index) = (
                        PATHS[random.random_range(0..3)],
                        random.random_range(0..10) * 10,
                    );
                    let text = fixture.read_text(path);
                    let old_line = format!("{}\n", text.lines().nth(line_index).unwrap());
                    let new_line = format!("step {step}\n");
                    let files = [(path, &*text.replace(&old_line, &new_line))];
                    let source =
                        fixture.commit(&format!("task-{step}"), &[fixture.get_tip("main")], &files);
                    tasks.insert(source, (path, old_line, new_line));
                    requests.insert(source, fixture.submit(source, "main"));
                }
                15..55 if !fixture.host.jobs.is_empty() => {
                    let index = random.random_range(0..fixture.host.jobs.len());
                    let job = fixture.host.jobs.remove(index).unwrap();
                    fixture.run_job(job);
                }
                55..70 => {
                    fixture.commit_entry();
                }
                70..80 => fixture.flush(),
                80 => {
                    fixture.elect_leader();
                    for (&source, ticket) in &mut requests {
                        if !fixture.host.answers.contains_key(ticket) {
                            *ticket = fixture.submit(source, "main");
                        }
                    }
                }
                _ => fixture.poll(),
            }
        }
        fixture.run_until_idle();

        let mut mainline = vec![fixture.get_tip("main")];
        while let Some(&parent) = fixture
            .read_header(mainline[mainline.len() - 1])
            .parents
            .first()
        {
            mainline.push(parent);
        }
        let mut files = BTreeMap::from(PATHS.map(|path| (path, text.clone())));
        let mut files_by_tip = BTreeMap::new();
        for &tip in mainline.iter().rev() {
            if let [_, source] = fixture.read_header(tip).parents[..] {
                let (path, old_line, new_line) =
                    tasks.remove(&source).expect("a source lands once");
                assert!(
                    files[path].contains(&old_line),
                    "seed {seed}: a conflict was landed"
                );
                files.insert(path, files[path].replace(&old_line, &new_line));
                assert_eq!(fixture.get_landing(requests[&source]).0, tip, "seed {seed}");
                landed_count += 1;
            }
            files_by_tip.insert(tip, files.clone());
        }
        assert_eq!(
            PATHS.map(|path| fixture.read_text(path)),
            PATHS.map(|path| files[path].clone()),
            "seed {seed}"
        );
        for (source, (path, old_line, _)) in &tasks {
            let LandingOutcome::Conflicted { record, .. } = fixture.get_outcome(requests[source])
            else {
                panic!("seed {seed}: an acknowledged landing is not in the tip");
            };
            assert!(
                !files_by_tip[&record.get_tip().unwrap()][path].contains(old_line),
                "seed {seed}"
            );
            conflict_count += 1;
        }
        assert_eq!(
            fixture.list_open_heads().len(),
            1 + tasks.len(),
            "seed {seed}"
        );
    }
    assert!(
        landed_count > 1000 && conflict_count > 100,
        "{landed_count} {conflict_count}"
    );
}

/// The sequencer takes a merge that looked for renames from its job, unless a landing in between could change it.
#[test]
fn merge_with_renames_equals_a_fresh_one_whatever_lands_during_its_job() {
    let [text, edited] = [&[][..], &[(5, "edit")]].map(|edits| make_text(30, edits));
    let other_edit = make_text(30, &[(20, "other")]);
    let interferences: [&[(&str, &str)]; 8] = [
        &[("unrelated", "new")],
        &[("new", &other_edit)],
        &[("new", "")],
        &[("new", ""), ("newer", &text)],
        &[("added/below", "file and directory")],
        &[("from/late", "stranded by the source")],
        &[("kept/file", ""), ("moved/file", "kept")],
        &[("from/file", "edited under the source's rename")],
    ];
    for files in interferences {
        let (mut fixture, root) =
            Fixture::with_root(&[("old", &text), ("from/file", "from"), ("kept/file", "kept")]);
        let rename = fixture.commit("rename", &[root], &[("old", ""), ("new", &text)]);
        let earlier_tip = fixture.land_cleanly(rename);
        let changes = [
            ("old", &*edited),
            ("added", "added"),
            ("from/file", ""),
            ("to/file", "from"),
            ("kept/second", "second"),
        ];
        let source = fixture.commit("slow", &[root], &changes);
        let ticket = fixture.submit(source, "main");
        let job = take_slow_job(&mut fixture);

        let other = fixture.commit("other", &[earlier_tip], files);
        let tip = fixture.land_cleanly(other);
        let [tip_tree, source_tree] =
            [tip, source].map(|id| fixture.history.load_tree(id).unwrap());
        let request = PathMergeRequest {
            bases: &[root],
            tip: &tip_tree,
            source: &source_tree,
        };
        let expected = fixture
            .history
            .merge_paths(request, &mut MergeCache::default())
            .unwrap()
            .tree;
        fixture.run_job(job);
        fixture.drain();
        match fixture.get_outcome(ticket) {
            LandingOutcome::Conflicted { conflicts, .. } => {
                let expected_paths = expected.conflicts.iter().map(|conflict| &conflict.path);
                assert!(
                    conflicts
                        .iter()
                        .map(|conflict| &conflict.path)
                        .eq(expected_paths),
                    "{files:?}"
                );
            }
            _ => {
                assert_eq!(expected.conflicts, [], "{files:?}");
                let changes = fixture
                    .history
                    .diff(Some(tip), Some(fixture.get_landing(ticket).0));
                assert_eq!(changes.unwrap(), expected.changes, "{files:?}");
            }
        }
    }
}

#[test]
fn conflicts_of_a_slow_merge_include_those_with_a_landing_during_its_job() {
    let (mut fixture, root) = Fixture::with_root(&[("deleted", "base"), ("edited", "base")]);
    let deletion = fixture.commit("deletion", &[root], &[("deleted", "")]);
    let tip = fixture.land_cleanly(deletion);
    let source = fixture.commit("slow", &[root], &[("deleted", "own"), ("edited", "own")]);
    let ticket = fixture.submit(source, "main");
    let job = take_slow_job(&mut fixture);
    let other = fixture.commit("other", &[tip], &[("edited", "other")]);
    fixture.land_cleanly(other);
    fixture.run_job(job);
    fixture.drain();
    let LandingOutcome::Conflicted { conflicts, .. } = fixture.get_outcome(ticket) else {
        panic!("the source has no conflict");
    };
    let paths = Vec::from_iter(conflicts.iter().map(|conflict| &conflict.path[..]));
    assert_eq!(paths, [&b"deleted"[..], b"edited"]);
}

/// A merge with the tip of the backlog's start would be outdated, and the last landing, which is as large, would
/// overtake its repetition.
#[test]
fn landing_at_the_end_of_a_backlog_is_merged_once() {
    let text = make_text(LARGE_LINE_COUNT, &[]);
    let (mut fixture, root) = Fixture::with_root(&[("large", &text), ("other", &text)]);
    let text = make_text(LARGE_LINE_COUNT, &[(0, "edit")]);
    let source = fixture.commit("first", &[root], &[("large", &text), ("other", &text)]);
    fixture.land_cleanly(source);
    let mut tickets = Vec::new();
    for index in 0..1000 {
        let name = format!("task-{index}");
        let (path, text) = match index {
            500 | 998 => ("large", make_text(LARGE_LINE_COUNT, &[(index, "edit")])),
            999 => ("other", make_text(LARGE_LINE_COUNT, &[(index, "edit")])),
            _ => (&*name, name.clone()),
        };
        let source = fixture.commit(&name, &[root], &[(path, &text)]);
        tickets.push(fixture.submit(source, "main"));
    }
    fixture.run_until_idle();
    let landed_ids = Vec::from_iter(tickets.iter().map(|&ticket| fixture.get_landing(ticket).0));
    assert_eq!(
        fixture.read_header(landed_ids[999]).parents[0],
        landed_ids[998]
    );
}

/// Returns how many tasks land in 30 rounds. In each, `offered_count` fork from the tip, and the leader decides 45.
fn count_landings_at_fixed_capacity(offered_count: usize) -> usize {
    let (mut fixture, _) = Fixture::with_root(&[("base", "base")]);
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut landed_count = 0;
    for round in 0..30 {
        let tip = fixture.get_tip("main");
        for index in 0..offered_count {
            let name = format!("task-{round}-{index}");
            let path = format!("file-{}", random.random_range(0..2000));
            let source = fixture.commit(&name, &[tip], &[(&path, &name)]);
            fixture.submit(source, "main");
        }
        fixture.poll();
        while fixture.host.answers.len() < 45 * (round + 1)
            && let Some(job) = fixture.host.jobs.pop_front()
        {
            fixture.run_job(job);
            fixture.flush();
            fixture.poll();
            while fixture.commit_entry() {
                landed_count += 1;
            }
        }
    }
    // The last batch may exceed the capacity.
    landed_count * 45 * 30 / fixture.host.answers.len()
}

/// The queue accepts a backlog in which the tasks grow old, so that more of them conflict.
#[test]
#[should_panic(expected = "known issue: an overloaded leader lands fewer tasks")]
fn overload_does_not_lower_the_rate_of_landings() {
    let [at_capacity, overloaded] = [45, 180].map(count_landings_at_fixed_capacity);
    assert!(at_capacity > 1000, "{at_capacity} tasks landed");
    assert!(
        10 * overloaded >= 9 * at_capacity,
        "known issue: an overloaded leader lands fewer tasks: {overloaded} against {at_capacity}"
    );
}

#[test]
fn landings_of_one_large_file_repeat_few_merges_and_let_a_small_landing_pass() {
    const LANDING_COUNT: usize = 200;
    let (mut fixture, root) = Fixture::with_root(&[("large", &make_text(LARGE_LINE_COUNT, &[]))]);
    let edits = Vec::from_iter((0..LANDING_COUNT).map(|index| (10 * index, "edit")));
    for edit in &edits {
        let text = make_text(LARGE_LINE_COUNT, &[*edit]);
        let source = fixture.commit(&format!("task-{}", edit.0), &[root], &[("large", &text)]);
        fixture.submit(source, "main");
    }
    let source = fixture.commit("small", &[root], &[("small", "small")]);
    let ticket = fixture.submit(source, "main");
    let (mut job_count, mut earlier_count) = (0, 0);
    while fixture.host.answers.len() <= LANDING_COUNT {
        if !fixture.host.answers.contains_key(&ticket) {
            earlier_count = fixture.host.answers.len();
        }
        fixture.flush();
        fixture.poll();
        while fixture.commit_entry() {}
        if let Some(job) = fixture.host.jobs.pop_front() {
            fixture.run_job(job);
        }
        job_count += 1;
        assert!(
            job_count < 10 * LANDING_COUNT,
            "{earlier_count} have landed"
        );
    }
    fixture.drain();
    assert!(
        earlier_count < LANDING_COUNT / 10,
        "{earlier_count} landed first"
    );
    assert!(fixture.read_text("large") == make_text(LARGE_LINE_COUNT, &edits));
}

#[test]
fn queued_small_merges_share_jobs() {
    for (landing_count, expected_job_count) in [(3, 3), (40, 4), (96, 6)] {
        let (mut fixture, root) = Fixture::with_root(&[("root", "root")]);
        let source = fixture.commit("first", &[root], &[("first", "first")]);
        fixture.land_cleanly(source);
        let tickets = Vec::from_iter((0..landing_count).map(|index| {
            let name = format!("task-{index}");
            let source = fixture.commit(&name, &[root], &[(&name, "text")]);
            fixture.submit(source, "main")
        }));
        fixture.poll();
        let sequencer_job = fixture.host.jobs.pop_front().unwrap();
        fixture.run_job(sequencer_job);
        assert_eq!(fixture.host.jobs.len(), expected_job_count);
        fixture.run_until_idle();
        assert!(tickets.iter().all(|&ticket| !fixture.get_landing(ticket).1));
        assert_eq!(fixture.list_paths("main").len(), landing_count + 2);
    }
}

#[test]
fn small_landing_overtakes_a_backlog_of_large_merges() {
    let text = make_text(LARGE_LINE_COUNT, &[]);
    let paths = Vec::from_iter((0..200).map(|index| format!("large-{index}")));
    let list_files = |text| Vec::from_iter(paths.iter().map(|path| (path.as_str(), text)));
    let (mut fixture, root) = Fixture::with_root(&list_files(&*text));
    let [first_edit, second_edit] =
        [0, 10].map(|index| make_text(LARGE_LINE_COUNT, &[(index, "edit")]));
    let source = fixture.commit("first", &[root], &list_files(&*first_edit));
    let tip = fixture.land_cleanly(source);
    fixture.token_name = Some("flood");
    for path in &paths {
        let source = fixture.commit(path, &[root], &[(path, &second_edit)]);
        fixture.submit(source, "main");
    }
    fixture.token_name = Some("other");
    let source = fixture.commit("small", &[tip], &[("small", "small")]);
    let ticket = fixture.submit(source, "main");
    fixture.run_until_idle();
    let changes = fixture
        .history
        .diff(Some(tip), Some(fixture.get_landing(ticket).0));
    let change_count = changes.unwrap().len();
    assert!(
        change_count <= paths.len() / 2,
        "{change_count} landed first"
    );
}
