//! Random streams give the same commit ids in git directly and by way of weir.

use std::collections::BTreeSet;
use std::io::{self, Write};

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::limits::MAX_BLOB_BYTES;
use weir_history::quote_path;

use crate::support::{Git, Leaf, format_commit};

const NAMES: [&[u8]; 5] = [b"a", b"a.b", b"with space", b"\"quote\\\n", b"latin\xe9"];
const IDENTITIES: [&[u8]; 4] = [
    b"A U Thor <a@example.com>",
    b"<nameless>",
    b"Ren\xe9 <>",
    b"  spaced  <a b>",
];
const MESSAGES: [&[u8]; 5] = [
    b"",
    b"no line feed",
    b"Subject\n\nBody\n\n\n",
    b"caf\xe9\n",
    b"\ncommit refs/heads/x\n",
];

fn generate_path(random: &mut impl Rng) -> Vec<u8> {
    (0..random.random_range(1..=3))
        .map(|_| *NAMES.choose(random).unwrap())
        .collect::<Vec<_>>()
        .join(&b'/')
}

fn write_data(stream: &mut Vec<u8>, data: &[u8]) -> io::Result<()> {
    writeln!(stream, "data {}", data.len())?;
    stream.write_all(&[data, b"\n"].concat())
}

fn write_operations(stream: &mut Vec<u8>, random: &mut impl Rng) -> io::Result<()> {
    for index in 0..random.random_range(0..4) {
        let (path, other_path) = (generate_path(random), quote_path(&generate_path(random)));
        let quoted = quote_path(&path);
        match random.random_range(0..40) {
            0 => writeln!(stream, "deleteall")?,
            // weir and git differ on a `D` that follows an `M` below it, on purpose.
            1..20 if index == 0 => writeln!(stream, "D {quoted}")?,
            20..23 => writeln!(stream, "M 160000 {:040x} {quoted}", random.random::<u128>())?,
            choice => {
                writeln!(
                    stream,
                    "M {} inline {quoted}",
                    ["100644", "644", "100755", "120000"]
                        .choose(random)
                        .unwrap()
                )?;
                write_data(
                    stream,
                    format!(
                        "{}{}",
                        "line\n".repeat(random.random_range(0..80)),
                        choice % 3
                    )
                    .as_bytes(),
                )?;
                // The source is the file that was just set, or one of its directories.
                let ends =
                    (0..=path.len()).filter(|&end| path.get(end).is_none_or(|&byte| byte == b'/'));
                let source = quote_path(&path[..ends.choose(random).unwrap()]);
                if choice > 31 {
                    writeln!(
                        stream,
                        "{} \"{}\" {other_path}",
                        ["C", "R"][choice % 2],
                        source
                            .strip_prefix('"')
                            .map_or(&*source, |text| &text[..text.len() - 1])
                    )?;
                }
            }
        }
    }
    Ok(())
}

fn generate_stream(random: &mut impl Rng) -> io::Result<Vec<u8>> {
    let mut stream = b"feature done\n# a comment\n".to_vec();
    for mark in 1..=120 {
        let branch = ["main", "main", "side", "team/feature"]
            .choose(random)
            .unwrap();
        if random.random_bool(0.02) {
            writeln!(stream, "reset refs/heads/{branch}\nprogress a new root")?;
        }
        writeln!(stream, "commit refs/heads/{branch}\nmark :{mark}")?;
        for role in &["author ", "committer "][random.random_range(0..2)..] {
            stream.extend([role.as_bytes(), IDENTITIES.choose(random).unwrap()].concat());
            writeln!(
                stream,
                " {} {}",
                random.random_range(0..50),
                ["+0000", "-0000", "+0530", "-1200"].choose(random).unwrap()
            )?;
        }
        if random.random_bool(0.2) {
            writeln!(stream, "encoding ISO-8859-1")?;
        }
        write_data(&mut stream, MESSAGES.choose(random).unwrap())?;
        if mark > 3 && random.random_bool(0.3) {
            // Parents with equal metadata could be one commit, so the merged one is far from the first.
            writeln!(
                stream,
                "from :{}\nmerge :{}",
                mark - 1,
                random.random_range(1..mark / 2)
            )?;
        }
        write_operations(&mut stream, random)?;
    }
    stream.extend(b"reset refs/heads/old\nfrom :30\ndone\n");
    Ok(stream)
}

#[test]
fn streams_and_repositories_keep_their_commit_ids() {
    for seed in 0..12 {
        let stream = generate_stream(&mut ChaCha8Rng::seed_from_u64(seed)).unwrap();
        let (original, from_stream, from_repository) =
            (Git::from_stream(&stream), Leaf::new(), Leaf::new());
        let report = from_stream.import_stream(&stream).unwrap();
        // Commits that the stream abandons are further heads in weir, so the export has more.
        let exported_ids = from_stream
            .export_stream()
            .0
            .run(&["rev-list", "--all"], "");
        let exported_ids: BTreeSet<&str> = exported_ids.lines().collect();
        assert!(
            original
                .run(&["rev-list", "--all"], "")
                .lines()
                .all(|id| exported_ids.contains(id)),
            "seed {seed}"
        );
        assert_eq!(
            Leaf::new().import_stream(&stream).unwrap().branches,
            report.branches
        );

        from_repository.import_repository(&original);
        assert_eq!(
            from_repository.list_open_branches(),
            ["main", "old", "side", "team/feature"]
        );
        assert_eq!(
            from_repository.export_stream().0.list_branches(),
            original.list_branches(),
            "seed {seed}"
        );
        assert_eq!(
            from_repository.export_repository().0.list_branches(),
            original.list_branches(),
            "seed {seed}"
        );
    }
}

#[test]
fn a_file_that_becomes_a_directory_survives_the_command_order_of_git_fast_export() {
    let git = Git::from_stream(
        format_commit("main", 1, "")
            + &format_commit("main", 2, "M 644 inline file1/below\ndata 0\n"),
    );
    let leaf = Leaf::new();
    leaf.import_stream(git.run(&["fast-export", "--all"], "") + "\n\n")
        .unwrap();
    assert_eq!(leaf.export_stream().0.list_branches(), git.list_branches());
}

#[test]
fn a_file_of_several_chunks_keeps_its_id() {
    let mut stream =
        b"commit refs/heads/main\ncommitter A <a> 1 +0000\ndata 0\nM 644 inline large\n".to_vec();
    let mut content = vec![0; 2 * MAX_BLOB_BYTES];
    ChaCha8Rng::seed_from_u64(0).fill(content.as_mut_slice());
    write_data(&mut stream, &content).unwrap();
    let leaf = Leaf::new();
    assert!(
        leaf.import_stream(&stream[..stream.len() - 100])
            .unwrap_err()
            .to_string()
            .contains("cut off")
    );
    leaf.import_stream(&stream).unwrap();
    assert_eq!(
        leaf.export_stream().0.list_branches(),
        Git::from_stream(&stream).list_branches()
    );
}
