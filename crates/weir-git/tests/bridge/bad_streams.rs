//! Streams that are cut off, unusual or malformed.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_git::{GitError, ImportOptions};
use weir_history::RecordSink;

use crate::support::{Git, Leaf, format_commit};

/// Returns the line and the reason for which `stream` is refused, and checks that nothing became visible.
fn get_refusal(leaf: &Leaf, stream: impl AsRef<[u8]>) -> (u64, String) {
    let error = leaf.import_stream(stream).unwrap_err();
    leaf.sink.flush().unwrap();
    assert_eq!(leaf.store.get_visible_count(), 0);
    let GitError::Stream {
        line_number,
        reason,
    } = error
    else {
        panic!("{error}")
    };
    (line_number, reason)
}

#[test]
fn a_cut_import_shows_nothing_the_next_finishes_and_the_last_changes_nothing() {
    let stream: String = (1..=100)
        .map(|number| format_commit("main", number, ""))
        .collect();
    let leaf = Leaf::new();
    let (line_number, reason) = get_refusal(
        &leaf,
        &stream[..stream.find("000000000000060").unwrap() + 5],
    );
    assert_eq!(
        (line_number, reason.as_str()),
        (
            59 * 10 + 8,
            "the stream is cut off after 5 of 16 bytes of data"
        )
    );
    assert_eq!(leaf.import_stream(&stream).unwrap().imported_count, 100);
    assert_eq!(
        leaf.export_stream().0.list_branches(),
        Git::from_stream(&stream).list_branches()
    );
    let status = leaf.store.get_status();
    let report = leaf.import_stream(&stream).unwrap();
    assert_eq!(
        (
            report.imported_count,
            report.existing_count,
            leaf.store.get_status()
        ),
        (0, 100, status)
    );
}

#[test]
fn a_stream_that_promises_done_is_refused_wherever_it_is_cut() {
    let stream = format!(
        "feature done\n{}{}done\n",
        format_commit("main", 1, ""),
        format_commit("side", 2, "from :1\n")
    );
    let leaf = Leaf::new();
    for length in 1..stream.len() {
        assert!(get_refusal(&leaf, &stream[..length]).1.contains("cut off"));
    }
}

#[test]
fn unusual_metadata_is_kept_or_listed() {
    let stream = b"commit refs/heads/main\nmark :1\nauthor <nameless@example.com> 1 +051800\ncommitter C <c> 2 +051800\n\
        encoding ISO-8859-1\ndata 5\ncaf\xe9\n\n\
        tag undated\nfrom :1\ntagger T <t>\ndata 0\n\
        commit refs/heads/signed\ncommitter C <c> 3 +0000\ngpgsig sha1 openpgp\ndata 10\nBEGIN\n\nEND\ndata 7\nSigned\nfrom :1\n";
    let leaf = Leaf::new();
    let report = leaf.import_stream(stream).unwrap();
    assert_eq!(report.warnings, []);
    assert_eq!(
        report.new_tags[0].annotation,
        b"tag undated\ntagger T <t>\n\n"
    );
    let manifest = leaf.history.read_manifest(report.branches[0].id).unwrap();
    assert_eq!(
        (&*manifest.header().author, &*manifest.header().message),
        ("<nameless@example.com>", "café\n")
    );

    let (exported, _) = leaf.export_repository();
    let first_commit = &stream[..stream
        .windows(4)
        .position(|window| window == b"tag ")
        .unwrap()];
    assert_eq!(
        exported.run(&["rev-parse", "main"], ""),
        Git::from_stream(first_commit).run(&["rev-parse", "main"], "")
    );
    assert!(
        exported
            .run(&["cat-file", "commit", "signed"], "")
            .ends_with("+0000\ngpgsig BEGIN\n \n END\n\nSigned")
    );
}

#[test]
fn what_cannot_be_kept_is_refused_with_its_line() {
    let commit = "commit refs/heads/main\ncommitter A <a> 2 +0000\ndata 0\n";
    let cases = [
        (
            "commit refs/heads/main\ncommitter A <a>\ndata 0\n".to_owned(),
            2,
            "SECONDS ZONE",
        ),
        (
            "commit refs/heads/main\ndata 0\n".to_owned(),
            2,
            "expected `committer`",
        ),
        (
            "commit refs/heads/main\ncommitter A <a> 2 +0000\ndata 99999999999\n".to_owned(),
            3,
            "over the limit",
        ),
        ("blob\ndata 18446744073709551615\n".to_owned(), 2, "cut off"),
        ("feature import-marks=file\n".to_owned(), 1, "not supported"),
        (format!("{commit}from :99\n"), 4, "names nothing"),
        (format!("{commit}M 644 :99 path\n"), 4, "not a blob"),
        (format!("{commit}M 040000 :1 path\n"), 4, "mode"),
        (
            format!("{commit}M 644 inline a/../b\ndata 0\n"),
            4,
            "invalid path",
        ),
        (
            format!("{commit}M 644 inline .weir/config\ndata 0\n"),
            4,
            "invalid path",
        ),
        (format!("{commit}C file1 .git/config\n"), 4, "invalid path"),
        (format!("{commit}R absent other\n"), 4, "not in the tree"),
        (format!("{commit}D \"unclosed\n"), 4, "closing quote"),
        ("x".repeat(100_000), 1, "over the limit"),
    ];
    let (leaf, valid_start) = (Leaf::new(), format_commit("main", 1, ""));
    for (text, expected_line, expected_reason) in cases {
        let (line_number, reason) = get_refusal(&leaf, valid_start.clone() + &text);
        assert!(
            line_number == 10 + expected_line && reason.contains(expected_reason),
            "line {line_number}: {reason}"
        );
    }
}

#[test]
fn a_corrupted_stream_is_imported_or_refused_whole() {
    let operations = "from :1\nC file1 \"a\\142/c\"\nR ab d\nD d/c\nM 160000 0123456789012345678901234567890123456789 s\n";
    let valid = format_commit("main", 1, "")
        + &format_commit("side", 2, operations)
        + "tag t\nfrom :2\ndata 0\nreset refs/heads/r\nfrom :1\n";
    let (mut leaf, random) = (Leaf::new(), &mut ChaCha8Rng::seed_from_u64(0));
    for _ in 0..3_000 {
        let mut stream = valid.clone().into_bytes();
        let index = random.random_range(0..stream.len() - 8);
        let replacement = [random.random(), b"\n \"/:0"[random.random_range(0..6)]];
        stream.splice(
            index..index + random.random_range(0..8),
            replacement[random.random_range(0..=2)..].to_vec(),
        );
        match leaf.import_stream(&stream) {
            Ok(_) => leaf = Leaf::new(),
            Err(error) => assert!(
                matches!(error, GitError::Stream { .. }) && leaf.store.get_visible_count() == 0,
                "{error}"
            ),
        }
    }
}

/// Returns `git fast-export` of commits that each add, change and delete files.
fn export_stream_without_done() -> (Git, String) {
    let git = Git::from_stream(String::from_iter((1..=4).map(|number| {
        let commands = format!(
            "D file{}\nM 644 inline other\ndata 2\n{number}\n",
            number - 1
        );
        format_commit("main", number, &commands)
    })));
    let stream = git.run(&["fast-export", "--all"], "") + "\n\n";
    (git, stream)
}

#[test]
fn a_stream_is_refused_at_every_length_before_its_done() {
    let (git, stream) = export_stream_without_done();
    let stream = stream + "done\n";
    let leaf = Leaf::new();
    let import_prefix = |length: usize| {
        let mut input = &stream.as_bytes()[..length];
        leaf.get_bridge()
            .import_stream(&mut input, &ImportOptions::default(), &leaf.sink)
    };
    for length in 0..stream.len() {
        let error = import_prefix(length).unwrap_err();
        assert!(
            matches!(error, GitError::MissingDone | GitError::Stream { .. }),
            "{error}"
        );
    }
    leaf.sink.flush().unwrap();
    assert_eq!(leaf.store.get_visible_count(), 0);
    import_prefix(stream.len()).unwrap();
    assert_eq!(leaf.export_stream().0.list_branches(), git.list_branches());
}
