//! Patches, applied by stock git.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rand::Rng;
use rand::seq::IndexedRandom;
use weir_format::{FileState, Mode};
use weir_history::write_patch;

use crate::support::{Files, Fixture, make_random, run_git, set_file};

const NAMES: [&[u8]; 7] = [
    b"plain",
    b"with space",
    b"tab\tnewline\n",
    b"\"quoted\\",
    b"latin\xe9",
    b"plain/below",
    b"end ",
];

fn generate_file(fixture: &Fixture, random: &mut impl Rng) -> FileState {
    let mode = *[Mode::File, Mode::File, Mode::Executable]
        .choose(random)
        .unwrap();
    match random.random_range(0..10) {
        0 => fixture.write_file(
            Mode::Symlink,
            format!("target {}", random.random_range(0..3)),
        ),
        1 => fixture.write_file(mode, ""),
        2 => fixture.write_file(
            mode,
            (0..random.random_range(1..200))
                .map(|index| index * random.random_range(0..2))
                .collect::<Vec<u8>>(),
        ),
        _ => {
            let ending = *["\n", "\n", "\r\n"].choose(random).unwrap();
            let lines: Vec<String> = (0..40)
                .filter(|_| random.random_bool(0.95))
                .map(|line| format!("-- {line}"))
                .collect();
            fixture.write_file(
                mode,
                lines.join(ending) + ["", ending].choose(random).unwrap(),
            )
        }
    }
}

fn read_directory(fixture: &Fixture, root: &Path, directory: &Path, files: &mut Files) {
    for entry in fs::read_dir(directory)
        .unwrap()
        .map(Result::unwrap)
        .filter(|entry| entry.file_name() != OsStr::new(".git"))
    {
        let (path, metadata) = (entry.path(), entry.metadata().unwrap());
        let file = if metadata.is_dir() {
            read_directory(fixture, root, &path, files);
            continue;
        } else if metadata.is_symlink() {
            fixture.write_file(
                Mode::Symlink,
                fs::read_link(&path).unwrap().as_os_str().as_bytes(),
            )
        } else {
            let mode = if metadata.permissions().mode() & 0o100 == 0 {
                Mode::File
            } else {
                Mode::Executable
            };
            fixture.write_file(mode, fs::read(&path).unwrap())
        };
        files.insert(
            path.strip_prefix(root)
                .unwrap()
                .as_os_str()
                .as_bytes()
                .to_vec(),
            file,
        );
    }
}

#[test]
fn git_apply_turns_each_tree_into_the_next() {
    let (fixture, random, directory) = (
        Fixture::new(),
        &mut make_random(1),
        tempfile::tempdir().unwrap(),
    );
    run_git(directory.path(), &["init", "--quiet"], b"");
    let (mut files, mut head) = (Files::new(), None);
    for step in 0..200 {
        files.retain(|_, _| random.random_bool(0.9));
        for name in NAMES.choose_multiple(random, 3) {
            set_file(&mut files, name, generate_file(&fixture, random));
        }
        let next = fixture.commit_files(head.as_slice(), &files);
        let mut patch = Vec::new();
        for change in fixture.history.diff(head, Some(next)).unwrap() {
            write_patch(
                &change,
                &|file| fixture.history.read_blob(file.content.id),
                &mut patch,
            )
            .unwrap();
        }
        run_git(
            directory.path(),
            &["apply", "--allow-empty", "--whitespace=nowarn"],
            &patch,
        );
        let mut actual = Files::new();
        read_directory(&fixture, directory.path(), directory.path(), &mut actual);
        assert_eq!(
            actual,
            files,
            "step {step}: {}",
            String::from_utf8_lossy(&patch)
        );
        head = Some(next);
    }
}
