//! A merge visits the paths of the side that has changed fewer files. Its result must not show which one that was.

use rand::Rng;
use rand::seq::IteratorRandom;
use weir_format::{FileState, Mode};

use crate::support::{Files, Fixture, make_random, set_file};

const PADDING_DIRECTORY: &str = "padding/";
/// More than the changes of a side without padding.
const PADDING_FILE_COUNT: usize = 30;

fn edit_files(fixture: &Fixture, files: &Files, side: &str, random: &mut impl Rng) -> Files {
    let mut files = files.clone();
    for _ in 0..random.random_range(1..5) {
        let (path, &file) = files.iter().choose(random).unwrap();
        let path = path.clone();
        let new_path = format!(
            "{}/{}",
            random.random_range(0..4),
            random.random_range(0..4)
        );
        match random.random_range(0..10) {
            0 => drop(files.remove(&path)),
            1 => {
                files.remove(&path);
                set_file(&mut files, new_path.as_bytes(), file);
            }
            2 => {
                let file = fixture.write_file(Mode::File, side);
                set_file(&mut files, new_path.as_bytes(), file);
            }
            3 => {
                let mode = Mode::Executable;
                files.insert(path, FileState { mode, ..file });
            }
            4 => {
                let moved_files = Vec::from_iter(files.extract_if(.., |old, _| old[0] == path[0]));
                for (old_path, file) in moved_files {
                    set_file(
                        &mut files,
                        &[&new_path.as_bytes()[..1], &old_path[1..]].concat(),
                        file,
                    );
                }
            }
            _ => {
                let text = fixture.read_text(file);
                let mut lines = Vec::from_iter(text.lines());
                let line_index = random.random_range(0..lines.len()) / 4 * 4;
                lines[line_index] = side;
                files.insert(path, fixture.write_file(file.mode, lines.join("\n") + "\n"));
            }
        }
        if files.is_empty() {
            break;
        }
    }
    files
}

#[test]
fn a_merge_and_its_record_are_the_same_whichever_side_has_changed_more_files() {
    let fixture = Fixture::new();
    let add_padding = |files: &Files, text: &str| {
        let file = fixture.write_file(Mode::File, text);
        let paths = (0..PADDING_FILE_COUNT).map(|index| format!("{PADDING_DIRECTORY}{index}"));
        let mut files = files.clone();
        files.extend(paths.map(|path| (path.into_bytes(), file)));
        files
    };
    let base_files = Files::from_iter((0..6).map(|index| {
        let path = format!("{}/{}", index / 2, index % 2);
        let text = String::from_iter((0..8).map(|line| format!("line {line} of {path}\n")));
        (path.into_bytes(), fixture.write_file(Mode::File, text))
    }));
    let base = fixture.commit_files(&[], &add_padding(&base_files, "old"));
    let mut conflict_count = 0;
    for seed in 0..2000 {
        let random = &mut make_random(seed);
        let sides = ["ours", "theirs"].map(|side| edit_files(&fixture, &base_files, side, random));
        let [unswapped, swapped] = [["new", "old"], ["old", "new"]].map(|texts| {
            let [ours, theirs] = [0, 1]
                .map(|side| fixture.commit_files(&[base], &add_padding(&sides[side], texts[side])));
            let mut tree = fixture.merge(ours, &[theirs]).tree;
            let header = fixture.make_header("main", &[ours, theirs]);
            let entries = tree.changes.iter().map(|change| change.to_entry());
            let manifest = (fixture.history).build_resolved_manifest(header, Some(ours), entries);
            (tree.changes).retain(|change| !change.path.starts_with(PADDING_DIRECTORY.as_bytes()));
            let mut extensions = manifest.unwrap().header().extensions.clone();
            extensions.retain(|name, _| name.contains("merge"));
            assert_eq!(extensions.len(), 1);
            (tree, extensions)
        });
        assert_eq!(swapped, unswapped, "seed {seed}");
        conflict_count += swapped.0.conflicts.len();
    }
    assert!(conflict_count > 500, "conflict_count is {conflict_count}");
}
