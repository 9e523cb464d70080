//! The `merge` attribute, and the form of conflict markers.

use std::collections::BTreeSet;

use rand::Rng;
use weir_history::{ConflictKind, MergeCache, PathMergeRequest, is_conflict_marker};

use crate::support::{Fixture, TextFiles, make_random, merge_texts};

/// Merges three versions of `directory/file`. Each tree also has its text of `attributes` at `attributes_path`.
fn merge_file(
    attributes_path: &str,
    attributes: [&str; 3],
    texts: [&str; 3],
) -> (String, Option<ConflictKind>) {
    let [base, ours, theirs] = [0, 1, 2].map(|index| {
        TextFiles::from([
            (attributes_path.into(), attributes[index].into()),
            ("directory/file".into(), texts[index].into()),
        ])
    });
    let (files, conflicts) = merge_texts(&base, &ours, &theirs);
    (
        files["directory/file"].clone(),
        conflicts.get("directory/file").copied(),
    )
}

const SEPARATE_EDITS: [&str; 3] = ["1\n2\n3\n", "ours\n2\n3\n", "1\n2\ntheirs\n"];

#[test]
fn attributes_decide_whether_a_file_merges_by_line() {
    let cases = [
        (".gitattributes", "file -merge", true),
        (".gitattributes", "directory/* binary", true),
        (".gitattributes", "* merge=binary", true),
        (
            ".gitattributes",
            "[attr]generated -merge\nfile generated",
            true,
        ),
        ("directory/.gitattributes", "/file -merge", true),
        (".gitattributes", "/file -merge", false),
        (".gitattributes", "* binary\nfile merge", false),
        (".gitattributes", "file merge=custom -diff", false),
        ("other/.gitattributes", "* -merge", false),
    ];
    for (path, attributes, is_binary) in cases {
        let expected = if is_binary {
            ("ours\n2\n3\n".into(), Some(ConflictKind::Binary))
        } else {
            ("ours\n2\ntheirs\n".into(), None)
        };
        assert_eq!(
            merge_file(path, [attributes; 3], SEPARATE_EDITS),
            expected,
            "{attributes}"
        );
    }
}

#[test]
fn the_side_that_changed_an_attribute_decides_it() {
    let merge_with = |attributes| merge_file(".gitattributes", attributes, SEPARATE_EDITS).1;
    assert_eq!(
        merge_with(["", "", "file -merge"]),
        Some(ConflictKind::Binary)
    );
    assert_eq!(merge_with(["file -merge", "file -merge", ""]), None);
}

#[test]
fn a_union_is_sorted_in_a_merge_and_has_the_tip_first_in_a_landing() {
    // The base, ours, theirs, the merge and the landing.
    let cases = [
        [
            "1\n",
            "1\nsame\nb\nb2\n",
            "1\nsame\na\n",
            "1\nsame\na\nb\nb2\n",
            "1\nsame\nb\nb2\na\n",
        ],
        ["1\n", "1\nb", "1\na", "1\na\nb", "1\nb\na"],
        ["1\r\n", "1\r\nb", "1\r\na", "1\r\na\r\nb", "1\r\nb\r\na"],
    ];
    for texts in cases {
        let fixture = Fixture::new();
        let [base, ours, theirs, merged, landed] = texts.map(|text| fixture.write_text(text));
        let base = fixture.commit(
            &[],
            &[
                ("a", base),
                (".gitattributes", fixture.write_text("a merge=union")),
            ],
        );
        let heads = [ours, theirs].map(|file| fixture.commit(&[base], &[("a", file)]));
        for ours in heads {
            let merge = fixture.merge(ours, &heads).tree;
            assert_eq!((merge.conflicts, merge.changes[0].new), (vec![], merged));
        }
        let [tip, source] = &heads.map(|id| fixture.history.load_tree(id).unwrap());
        let request = PathMergeRequest {
            bases: &[base],
            tip,
            source,
        };
        let merge = fixture
            .history
            .merge_paths(request, &mut MergeCache::default())
            .unwrap()
            .tree;
        assert_eq!((merge.conflicts, merge.changes[0].new), (vec![], landed));
    }
}

#[test]
fn a_union_has_each_appended_line_once_after_a_storm_of_merges() {
    let fixture = Fixture::new();
    let random = &mut make_random(1);
    let root = fixture.commit(
        &[],
        &[
            ("a", fixture.write_text("title\n")),
            (".gitattributes", fixture.write_text("a merge=union")),
        ],
    );
    let read_file = |id| fixture.read_text(fixture.list_files(id)[b"a".as_slice()]);
    let mut heads = [root; 8];
    for round in 0..12 {
        heads = heads.map(|head| {
            let text = format!("{}entry {}\n", read_file(head), random.random::<u32>());
            fixture.commit(&[head], &[("a", fixture.write_text(&text))])
        });
        heads = heads.map(|ours| {
            let theirs = heads[random.random_range(0..8)];
            let merged = fixture.commit_merge(&fixture.merge(ours, &[theirs]), "main");
            let (text, side_texts) = (read_file(merged), read_file(ours) + &read_file(theirs));
            let mut lines = Vec::from_iter(text.lines());
            lines.sort_unstable();
            assert!(
                lines
                    .into_iter()
                    .eq(BTreeSet::from_iter(side_texts.lines())),
                "round {round}"
            );
            merged
        });
    }
}

#[test]
fn markers_are_longer_than_those_inside_the_conflict() {
    let (text, _) = merge_file(
        ".gitattributes",
        [""; 3],
        ["base\n", "<<<<<<< example\n", "=========\n"],
    );
    assert_eq!(
        text,
        "<<<<<<<<<<< ours\n<<<<<<< example\n||||||||||| base\nbase\n===========\n=========\n>>>>>>>>>>> theirs\n"
    );
    assert_eq!(
        text.lines()
            .filter(|line| is_conflict_marker(line.as_bytes()))
            .count(),
        4
    );
}

#[test]
fn a_file_in_which_every_fourth_line_changed_on_each_side_merges_quickly() {
    let make_text = |changed_remainders: &[usize]| -> String {
        (0..200_000)
            .map(|index| format!("{index} {}\n", changed_remainders.contains(&(index % 4))))
            .collect()
    };
    let start_time = std::time::Instant::now();
    let result = merge_file(
        ".gitattributes",
        [""; 3],
        [&make_text(&[]), &make_text(&[0]), &make_text(&[2])],
    );
    assert!(result == (make_text(&[0, 2]), None));
    // The histogram diff takes minutes.
    assert!(start_time.elapsed().as_secs() < 30);
}

#[test]
fn a_head_that_is_older_than_an_attribute_does_not_change_it_back() {
    let cases = [
        (
            ["file text", "file -merge"],
            "1\n2\nB\n",
            ConflictKind::Binary,
        ),
        (
            ["file merge=union", "file text"],
            "B\n2\n3\n",
            ConflictKind::Content,
        ),
    ];
    for (attributes, their_text, expected) in cases {
        // The order in which the heads are merged follows the hashes of their trees.
        for index in 0..16 {
            let fixture = Fixture::new();
            let [old_attributes, new_attributes] =
                attributes.map(|text| (".gitattributes", fixture.write_text(text)));
            let old = fixture.commit(
                &[],
                &[old_attributes, ("file", fixture.write_text("1\n2\n3\n"))],
            );
            let base = fixture.commit(&[old], &[new_attributes]);
            let marker = fixture.write_text(&index.to_string());
            let unrelated = fixture.commit(&[old], &[("unrelated", marker)]);
            let [ours, theirs] =
                [("A\n2\n3\n", "ours"), (their_text, "theirs")].map(|(text, path)| {
                    fixture.commit(
                        &[base],
                        &[("file", fixture.write_text(text)), (path, marker)],
                    )
                });
            let conflicts = fixture.merge(ours, &[theirs, unrelated]).tree.conflicts;
            let kinds = Vec::from_iter(conflicts.iter().map(|conflict| conflict.kind));
            assert_eq!(kinds, [expected], "{attributes:?}, {index}");
        }
    }
}
