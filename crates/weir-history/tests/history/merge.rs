//! Each kind of conflict, renames, criss-cross histories, determinism and reverts.

use weir_format::{FileState, Id, Mode};
use weir_history::{ConflictKind, HistoryError, Merge, MergeRequest, RecordSink};

use crate::support::{Files, Fixture};

type Changes<'a> = &'a [(&'a str, Option<FileState>)];

/// Returns ten lines, with `edits` in place of the lines that they number.
fn make_text(fixture: &Fixture, edits: &[(usize, &str)]) -> Option<FileState> {
    let mut lines: Vec<String> = (0..10).map(|number| format!("line {number}\n")).collect();
    edits
        .iter()
        .for_each(|&(number, text)| lines[number] = format!("{text}\n"));
    fixture.write_text(&lines.concat())
}

fn list_conflicts(merge: &Merge) -> Vec<(&str, ConflictKind)> {
    merge
        .tree
        .conflicts
        .iter()
        .map(|conflict| (str::from_utf8(&conflict.path).unwrap(), conflict.kind))
        .collect()
}

fn to_files(changes: Changes<'_>) -> Files {
    changes
        .iter()
        .map(|(path, file)| (path.as_bytes().to_vec(), file.unwrap()))
        .collect()
}

/// Merges in both directions, checks the conflicts, and returns the files of the merge into `ours`.
fn merge_changes(
    fixture: &Fixture,
    [base, ours, theirs]: [Changes<'_>; 3],
    conflicts: &[(&str, ConflictKind)],
) -> Files {
    let base = fixture.commit(&[], base);
    let (ours, theirs) = (
        fixture.commit(&[base], ours),
        fixture.commit(&[base], theirs),
    );
    let merges = [
        fixture.merge(ours, &[theirs]),
        fixture.merge(theirs, &[ours]),
    ];
    assert_eq!(
        merges.each_ref().map(list_conflicts),
        [conflicts, conflicts]
    );
    if conflicts.is_empty() {
        assert_eq!(
            fixture.commit_merge(&merges[0], "main"),
            fixture.commit_merge(&merges[1], "main")
        );
    }
    fixture.apply_changes(ours, &merges[0].tree.changes)
}

#[test]
fn edits_and_a_mode_change_to_one_file_merge_cleanly() {
    let fixture = Fixture::new();
    let make_executable = |file: Option<FileState>| {
        file.map(|file| FileState {
            mode: Mode::Executable,
            ..file
        })
    };
    let (ours, theirs) = (
        make_text(&fixture, &[(1, "ours")]),
        make_executable(make_text(&fixture, &[(8, "theirs")])),
    );
    let files = merge_changes(
        &fixture,
        [
            &[("a", make_text(&fixture, &[]))],
            &[("a", ours)],
            &[("a", theirs)],
        ],
        &[],
    );
    assert_eq!(
        files,
        to_files(&[(
            "a",
            make_executable(make_text(&fixture, &[(1, "ours"), (8, "theirs")]))
        )])
    );
}

#[test]
fn a_content_conflict_shows_ours_the_base_and_theirs() {
    let fixture = Fixture::new();
    let [base, ours, theirs] = ["1\n2\n3", "1\nsame\nours", "1\nsame\ntheirs"]
        .map(|text| [("a", fixture.write_text(text))]);
    let files = merge_changes(
        &fixture,
        [&base, &ours, &theirs],
        &[("a", ConflictKind::Content)],
    );
    let text = fixture.read_text(files[b"a".as_slice()]);
    assert_eq!(
        text,
        "1\nsame\n<<<<<<< ours\nours\n||||||| base\n2\n3\n=======\ntheirs\n>>>>>>> theirs\n"
    );
}

#[test]
fn conflicts_without_markers_keep_the_documented_file() {
    let fixture = Fixture::new();
    let write = |mode, content: &str| Some(fixture.write_file(mode, content));
    let [text, edited] = ["text\n", "edited\n"].map(|text| fixture.write_text(text));
    let [link, our_link, their_link] = ["0", "1", "2"].map(|target| write(Mode::Symlink, target));
    let [binary, our_binary, their_binary] =
        ["\0\n.\n.\n", "\0a\n.\n.\n", "\0\n.\n.b\n"].map(|text| fixture.write_text(text));
    let cases = [
        (ConflictKind::EditDelete, [text, None, edited], edited),
        (
            ConflictKind::Symlink,
            [link, our_link, their_link],
            our_link,
        ),
        (
            ConflictKind::Binary,
            [binary, our_binary, their_binary],
            our_binary,
        ),
        (
            ConflictKind::Binary,
            [binary, our_binary, write(Mode::Executable, "\0")],
            write(Mode::Executable, "\0a\n.\n.\n"),
        ),
        (
            ConflictKind::Mode,
            [None, write(Mode::Executable, "text\n"), text],
            write(Mode::Executable, "text\n"),
        ),
        (ConflictKind::Mode, [text, link, edited], link),
    ];
    for (kind, [base, ours, theirs], expected) in cases {
        let files = merge_changes(
            &fixture,
            [&[("a", base)], &[("a", ours)], &[("a", theirs)]],
            &[("a", kind)],
        );
        assert_eq!(files, to_files(&[("a", expected)]));
    }
    let files = merge_changes(
        &fixture,
        [&[], &[("a", text)], &[("a", edited)]],
        &[("a", ConflictKind::AddAdd)],
    );
    assert!(
        fixture
            .read_text(files[b"a".as_slice()])
            .starts_with("<<<<<<< ours\ntext\n")
    );
}

#[test]
fn a_file_in_the_way_of_a_directory_moves_to_a_free_name() {
    let fixture = Fixture::new();
    let [first, second, third] = ["1", "2", "3"].map(|text| fixture.write_text(text));
    let changes: [Changes<'_>; 3] = [
        &[("a~conflict", first)],
        &[("a", second)],
        &[("a/b/c", third)],
    ];
    let files = merge_changes(&fixture, changes, &[("a", ConflictKind::FileDirectory)]);
    assert_eq!(
        files,
        to_files(&[
            ("a~conflict", first),
            ("a~conflict2", second),
            ("a/b/c", third)
        ])
    );
}

#[test]
fn an_edit_follows_a_rename() {
    let fixture = Fixture::new();
    let (original, edited) = (
        make_text(&fixture, &[]),
        make_text(&fixture, &[(8, "theirs")]),
    );
    for our_edits in [&[][..], &[(1, "ours")]] {
        let ours = [
            ("old", None),
            ("directory/new", make_text(&fixture, our_edits)),
        ];
        let files = merge_changes(
            &fixture,
            [&[("old", original)], &ours, &[("old", edited)]],
            &[],
        );
        assert_eq!(
            files,
            to_files(&[(
                "directory/new",
                make_text(&fixture, &[our_edits, &[(8, "theirs")]].concat())
            )])
        );
    }
}

#[test]
fn contradictory_renames_conflict_and_lose_nothing() {
    let fixture = Fixture::new();
    let (original, edited) = (
        make_text(&fixture, &[]),
        make_text(&fixture, &[(8, "theirs")]),
    );
    let (base, ours) = ([("old", original)], [("old", None), ("new", original)]);
    let files = merge_changes(
        &fixture,
        [&base, &ours, &[("old", None)]],
        &[("new", ConflictKind::RenameDelete)],
    );
    assert_eq!(files, to_files(&[("new", original)]));
    let conflicts = [
        ("new", ConflictKind::RenameRename),
        ("other", ConflictKind::RenameRename),
    ];
    let files = merge_changes(
        &fixture,
        [&base, &ours, &[("old", None), ("other", edited)]],
        &conflicts,
    );
    assert_eq!(files, to_files(&[("new", edited), ("other", edited)]));
    let theirs = [("old", edited), ("new", original)];
    let files = merge_changes(
        &fixture,
        [&base, &ours, &theirs],
        &[("old", ConflictKind::EditDelete)],
    );
    assert_eq!(files, to_files(&theirs));
}

#[test]
fn both_names_of_a_file_that_was_renamed_twice_have_both_sides_edits() {
    let fixture = Fixture::new();
    let merge_renames = |[original, ours, theirs]: [_; 3], kind| {
        let [base, ours, theirs] = [
            &[("old", original)][..],
            &[("old", None), ("new", ours)],
            &[("old", None), ("other", theirs)],
        ];
        merge_changes(
            &fixture,
            [base, ours, theirs],
            &[("new", kind), ("other", kind)],
        )
    };
    let [original, ours, theirs, both, overlapping] = [
        &[][..],
        &[(2, "ours")],
        &[(8, "theirs")],
        &[(2, "ours"), (8, "theirs")],
        &[(2, "theirs")],
    ]
    .map(|edits| make_text(&fixture, edits));
    let files = merge_renames([original, ours, theirs], ConflictKind::RenameRename);
    assert_eq!(files, to_files(&[("new", both), ("other", both)]));

    let files = merge_renames([original, ours, overlapping], ConflictKind::Content);
    assert_eq!(files.len(), 2);
    for &file in files.values() {
        assert!(fixture.read_text(file).contains("<<<<<<< ours\nours\n"));
        assert!(fixture.read_text(file).contains("theirs\n>>>>>>> theirs\n"));
    }

    let binaries @ [_, ours, theirs] = [original, ours, theirs]
        .map(|file| fixture.write_text(&(fixture.read_text(file.unwrap()) + "\0")));
    let files = merge_renames(binaries, ConflictKind::RenameRename);
    assert_eq!(files, to_files(&[("new", ours), ("other", theirs)]));
}

#[test]
fn a_criss_cross_merge_keeps_a_revert_that_either_single_base_would_lose() {
    let fixture = Fixture::new();
    let root = fixture.commit(&[], &[("a", make_text(&fixture, &[]))]);
    let bases = [1, 8]
        .map(|number| fixture.commit(&[root], &[("a", make_text(&fixture, &[(number, "edit")]))]));
    let [ours, theirs] =
        [1, 8].map(|kept| fixture.commit(&bases, &[("a", make_text(&fixture, &[(kept, "edit")]))]));
    let merged = fixture.commit_merge(&fixture.merge(ours, &[theirs]), "main");
    assert_eq!(fixture.list_files(merged), fixture.list_files(root));
}

#[test]
fn different_resolutions_of_one_conflict_conflict_again() {
    let fixture = Fixture::new();
    let [original, first, second] = ["0", "1", "2"].map(|text| make_text(&fixture, &[(4, text)]));
    let [binary, first_binary, second_binary] =
        ["\x000", "\x001", "\x002"].map(|text| fixture.write_text(text));
    for [base, left, right] in [
        [original, first, second],
        [original, first, None],
        [binary, first_binary, second_binary],
    ] {
        let root = fixture.commit(&[], &[("a", base)]);
        let bases = [left, right].map(|file| fixture.commit(&[root], &[("a", file)]));
        let [ours, theirs] = [left, right].map(|file| fixture.commit(&bases, &[("a", file)]));
        assert_eq!(fixture.merge(ours, &[theirs]).tree.conflicts.len(), 1);
    }
}

#[test]
fn a_criss_cross_history_of_any_depth_merges_without_overflowing_the_stack() {
    let mut fixture = Fixture::new();
    fixture.records_merges = false;
    let make_file = |left: usize, right: usize| {
        make_text(&fixture, &[(1, &left.to_string()), (8, &right.to_string())])
    };
    let root = fixture.commit(&[], &[("a", make_file(0, 0))]);
    let mut heads = vec![root];
    for level in 1..=5_000 {
        let files = [make_file(level, level - 1), make_file(level - 1, level)];
        heads = files
            .map(|file| fixture.commit(&heads, &[("a", file)]))
            .to_vec();
    }
    let merged = fixture.commit_merge(&fixture.merge(heads[0], &heads[1..]), "main");
    assert_eq!(
        fixture.list_files(merged),
        to_files(&[("a", make_file(5_000, 5_000))])
    );
}

/// Returns five heads, after `level_count` levels in each of which five agents merged all heads and then edited a line.
fn build_wide_history(
    fixture: &Fixture,
    level_count: usize,
    get_line: impl Fn(usize, usize) -> usize,
) -> (Vec<Id>, Vec<String>) {
    let mut lines: Vec<String> = (0..200).map(|number| format!("line {number}\n")).collect();
    let mut heads = vec![fixture.commit(&[], &[("a", fixture.write_text(&lines.concat()))])];
    for level in 0..level_count {
        let (parents, old_lines) = (std::mem::take(&mut heads), lines.clone());
        for agent in 0..5 {
            let (mut own_lines, number) = (old_lines.clone(), get_line(level, agent));
            lines[number] = format!("level {level} of agent {agent}\n");
            own_lines[number] = lines[number].clone();
            heads.push(fixture.commit(&parents, &[("a", fixture.write_text(&own_lines.concat()))]));
        }
    }
    (heads, lines)
}

#[test]
fn a_wide_criss_cross_history_merges_without_reading_its_old_content() {
    let fixture = Fixture::new();
    let (heads, lines) =
        build_wide_history(&fixture, 40, |level, agent| (level * 5 + agent) * 2 % 200);
    for id in fixture.repository.list_manifests().into_iter().take(100) {
        fixture
            .repository
            .remove_artifact(fixture.list_files(id)[b"a".as_slice()].content);
    }
    let merge = fixture.merge(heads[0], &heads[1..]);
    assert_eq!(merge.tree.conflicts, []);
    assert_eq!(
        fixture.read_text(merge.tree.changes[0].new.unwrap()),
        lines.concat()
    );
}

#[test]
fn lines_that_change_at_every_level_of_a_wide_history_merge_exactly() {
    for (level_count, records_merges) in [(6, true), (40, true), (40, false)] {
        let mut fixture = Fixture::new();
        fixture.records_merges = records_merges;
        let (heads, lines) = build_wide_history(&fixture, level_count, |_, agent| agent * 10);
        let merge = fixture.merge(heads[0], &heads[1..]).tree;
        assert_eq!(merge.conflicts, []);
        assert_eq!(
            fixture.read_text(merge.changes[0].new.unwrap()),
            lines.concat()
        );
    }
}

#[test]
fn many_heads_merge_to_one_manifest_from_every_working_tree() {
    let fixture = Fixture::new();
    let root = fixture.commit(&[], &[]);
    let heads: Vec<Id> = (0..300)
        .map(|index| fixture.commit(&[root], &[(&index.to_string(), fixture.write_text("new"))]))
        .collect();
    let merged_ids = [root, heads[0], heads[299]].map(|ours| {
        let request = MergeRequest {
            ours,
            others: &heads,
            keep_all_parents: true,
        };
        fixture.commit_merge(
            &fixture
                .history
                .merge(request, &*fixture.repository)
                .unwrap(),
            "main",
        )
    });
    assert_eq!(merged_ids, [merged_ids[0]; 3]);
    assert_eq!(fixture.list_files(merged_ids[0]).len(), 300);
}

#[test]
fn an_ancestor_is_a_parent_only_where_it_must_be_retired() {
    let fixture = Fixture::new();
    let root = fixture.commit(&[], &[]);
    let child = fixture.commit(&[root], &[("a", fixture.write_text("a"))]);
    assert_eq!(
        fixture.commit_merge(&fixture.merge(root, &[child]), "main"),
        child
    );
    assert_eq!(
        fixture.commit_merge(&fixture.merge(child, &[root]), "main"),
        child
    );
    let feature = fixture.commit_on_branch("feature", &[child], &[("b", fixture.write_text("b"))]);
    let mut expected = vec![child, feature];
    expected.sort();
    assert_eq!(fixture.merge(child, &[feature]).parents, expected);
    let land = MergeRequest {
        ours: feature,
        others: &[child],
        keep_all_parents: true,
    };
    assert_eq!(
        fixture
            .history
            .merge(land, &*fixture.repository)
            .unwrap()
            .parents,
        expected
    );
}

#[test]
fn revert_undoes_one_check_in_or_what_a_merge_brought_in() {
    let fixture = Fixture::new();
    let revert = |ours, target| fixture.history.revert(ours, target, &*fixture.repository);
    let root = fixture.commit(&[], &[("a", make_text(&fixture, &[]))]);
    let mistake = fixture.commit(&[root], &[("a", make_text(&fixture, &[(1, "mistake")]))]);
    let later = fixture.commit(
        &[mistake],
        &[
            ("a", None),
            ("b", make_text(&fixture, &[(1, "mistake"), (8, "later")])),
        ],
    );
    let files = fixture.apply_changes(later, &revert(later, mistake).unwrap().changes);
    assert_eq!(
        files,
        to_files(&[("b", make_text(&fixture, &[(8, "later")]))])
    );

    let heads = [("main", "x"), ("main", "y"), ("feature", "z")].map(|(branch, path)| {
        fixture.commit_on_branch(branch, &[root], &[(path, fixture.write_text(path))])
    });
    let [joined, landed] = [2, 3]
        .map(|count| fixture.commit_merge(&fixture.merge(heads[0], &heads[1..count]), "main"));
    assert_eq!(
        fixture.apply_changes(landed, &revert(landed, landed).unwrap().changes),
        fixture.list_files(joined)
    );
    assert!(matches!(
        revert(joined, joined),
        Err(HistoryError::AmbiguousRevert(_))
    ));
}

#[test]
fn a_merge_does_not_take_the_time_of_a_parent_from_the_future() {
    let fixture = Fixture::new();
    let root = fixture.commit(&[], &[]);
    let ours = fixture.commit(&[root], &[]);
    let mut header = fixture.make_header("main", &[root]);
    header.time_microseconds = weir_format::limits::MAX_TIME_MICROSECONDS;
    let theirs = fixture
        .history
        .build_manifest(header, Some(root), [])
        .unwrap();
    fixture.repository.write_manifest(&theirs).unwrap();
    let merged = fixture.commit_merge(&fixture.merge(ours, &[theirs.id()]), "main");
    let get_time = |id| {
        fixture
            .history
            .read_manifest(id)
            .unwrap()
            .header()
            .time_microseconds
    };
    assert_eq!(get_time(merged), get_time(ours));
}
