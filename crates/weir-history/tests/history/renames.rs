//! The choice among several possible renames, and directory renames.

use weir_history::ConflictKind;

use crate::support::{Fixture, TextFiles, merge_texts};

/// Returns 40 lines, of which the first are replaced by `first_lines`.
fn make_text(first_lines: &[&str]) -> String {
    let get_line = |index: usize| {
        first_lines
            .get(index)
            .map_or(format!("shared line {index}\n"), |line| format!("{line}\n"))
    };
    (0..40).map(get_line).collect()
}

/// Merges `renamed` with an edit of `edited_path`, and returns the conflicts and the paths that have the edit.
fn follow_edit(
    base: &TextFiles,
    renamed: &TextFiles,
    edited_path: &str,
) -> (Vec<ConflictKind>, Vec<String>) {
    let mut edited = base.clone();
    *edited.get_mut(edited_path).unwrap() += "EDIT\n";
    let (mut files, conflicts) = merge_texts(base, renamed, &edited);
    files.retain(|_, text| text.contains("EDIT"));
    (
        conflicts.into_values().collect(),
        files.into_keys().collect(),
    )
}

fn to_files<const N: usize>(files: [(&str, &str); N]) -> TextFiles {
    files
        .map(|(path, text)| (path.to_owned(), text.to_owned()))
        .into()
}

#[test]
fn an_edit_stays_in_its_module_when_similar_files_move() {
    let make_texts: [fn(&str, usize) -> String; 3] = [
        |package, module| make_text(&[&format!("package {package}.{module}")]),
        |package, _| make_text(&[package]),
        |_, _| make_text(&[]),
    ];
    for make_text in make_texts {
        for module_count in [3, 1500] {
            let [base, renamed] = ["old", "new"].map(|package| {
                (0..module_count)
                    .map(|module| {
                        (
                            format!("m{module}/{package}/Check.java"),
                            make_text(package, module),
                        )
                    })
                    .collect()
            });
            assert_eq!(
                follow_edit(&base, &renamed, "m2/old/Check.java"),
                (vec![], vec!["m2/new/Check.java".into()])
            );
        }
    }
}

#[test]
fn an_edit_of_a_deleted_file_does_not_follow_the_rename_of_a_similar_one() {
    let base = to_files([
        ("alpha/old", &make_text(&["alpha"])),
        ("omega/old", &make_text(&["omega"])),
    ]);
    let renamed = to_files([("alpha/new", &make_text(&["alpha", "changed"]))]);
    assert_eq!(
        follow_edit(&base, &renamed, "omega/old"),
        (vec![ConflictKind::EditDelete], vec!["omega/old".into()])
    );
}

#[test]
fn an_edit_follows_the_name_and_not_a_slightly_more_similar_sibling() {
    let base = to_files([("old/production", &make_text(&[]))]);
    let renamed = to_files([
        ("new/production", &make_text(&["1", "2", "3"])),
        ("new/staging", &make_text(&["1"])),
    ]);
    assert_eq!(
        follow_edit(&base, &renamed, "old/production"),
        (vec![], vec!["new/production".into()])
    );
}

#[test]
fn contradictory_or_equal_evidence_for_two_targets_is_a_conflict() {
    let (original, changed) = (make_text(&[]), make_text(&["changed"]));
    let base = to_files([("old/production", &original)]);
    for renamed in [
        to_files([("new/production", &changed), ("new/staging", &original)]),
        to_files([("new/first", &original), ("new/second", &original)]),
    ] {
        assert_eq!(
            follow_edit(&base, &renamed, "old/production"),
            (
                vec![ConflictKind::EditDelete],
                vec!["old/production".into()]
            )
        );
    }
}

#[test]
fn a_rename_that_converts_line_ends_is_detected() {
    let base = to_files([("old", &make_text(&[]))]);
    let renamed = to_files([("new", &make_text(&[]).replace('\n', "\r\n"))]);
    assert_eq!(
        follow_edit(&base, &renamed, "old"),
        (vec![ConflictKind::Content], vec!["new".into()])
    );
    assert_eq!(
        merge_texts(&base, &renamed, &TextFiles::new()).1,
        [("new".into(), ConflictKind::RenameDelete)].into()
    );
}

#[test]
fn a_file_added_to_a_renamed_directory_moves_with_it_and_conflicts() {
    let base = to_files([("tests/a", "a"), ("tests/unit/b", "b")]);
    // The renamed tree, the added path, and where its conflict is.
    let cases = [
        (
            ["checks/a", "checks/unit/b"],
            "tests/new",
            Some("checks/new"),
        ),
        (
            ["checks/a", "checks/unit/b"],
            "tests/other/new",
            Some("checks/other/new"),
        ),
        (["tests/a", "b"], "tests/unit/new", Some("new")),
        (["first/a", "second/unit/b"], "tests/new", Some("tests/new")),
        (
            ["checks/new", "checks/unit/b"],
            "tests/new",
            Some("tests/new"),
        ),
        (["checks/a", "tests/unit/b"], "tests/new", None),
    ];
    for ([first_path, second_path], added_path, conflict_path) in cases {
        let mut expected = to_files([(first_path, "a"), (second_path, "b")]);
        let mut extended = base.clone();
        extended.insert(added_path.into(), "added".into());
        let (files, conflicts) = merge_texts(&base, &expected, &extended);
        expected.insert(conflict_path.unwrap_or(added_path).into(), "added".into());
        assert_eq!(files, expected);
        assert_eq!(
            Vec::from_iter(conflicts),
            Vec::from_iter(conflict_path.map(|path| (path.into(), ConflictKind::DirectoryRename)))
        );
    }
}

#[test]
fn our_edit_survives_a_conflict_of_two_other_heads_in_the_renamed_file() {
    let format_lines = |label: &str, count: usize| {
        String::from_iter((0..count).map(|index| format!("{label} line {index}\n")))
    };
    let original = format_lines("original", 10);
    // The order in which the heads are merged follows the hashes of their trees.
    for index in 0..16 {
        let fixture = Fixture::new();
        let (old, new) = (&*format!("old-{index}"), &*format!("new-{index}"));
        let file = fixture.write_text(&original);
        let base = fixture.commit(&[], &[(old, file)]);
        let renamed = fixture.commit(&[base], &[(old, None), (new, file)]);
        let others = ["left", "right"].map(|side| {
            let text = original.clone() + &format_lines(&format!("{side} {index}"), 8);
            fixture.commit(&[renamed], &[(new, fixture.write_text(&text))])
        });
        let edited = original.replace("original line 1", &format!("our edit {index}"));
        let ours = fixture.commit(&[base], &[(old, fixture.write_text(&edited))]);
        let files = fixture.apply_changes(ours, &fixture.merge(ours, &others).tree.changes);
        let text = String::from_iter(files.into_values().map(|file| fixture.read_text(file)));
        for expected in ["our edit", "left", "right"] {
            assert!(text.contains(expected), "{index}: {text}");
        }
    }
}
