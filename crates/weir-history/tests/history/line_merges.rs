//! The `merge` attribute, and the form of conflict markers.

use weir_history::{ConflictKind, is_conflict_marker};

use crate::support::{TextFiles, merge_texts};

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
fn a_union_keeps_the_lines_of_both_sides_in_one_order() {
    let cases = [
        (
            ["1\n", "1\nsame\nb\nb2\n", "1\nsame\na\n"],
            "1\nsame\na\nb\nb2\n",
        ),
        (["1\n", "1\nb", "1\na"], "1\na\nb"),
        (["1\r\n", "1\r\nb", "1\r\na"], "1\r\na\r\nb"),
    ];
    for (texts, expected) in cases {
        assert_eq!(
            merge_file(".gitattributes", ["file merge=union"; 3], texts),
            (expected.into(), None)
        );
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
