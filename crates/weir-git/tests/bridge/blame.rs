//! `blame` against `git blame`, on random histories with merges and renames.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{Git, Leaf};

/// Each line is a distinct number, and a file's lines are sorted, so two versions have only one shortest diff.
fn generate_history(random: &mut ChaCha8Rng) -> (String, String) {
    let mut versions: Vec<(String, Vec<u32>)> = Vec::new();
    let mut stream = String::new();
    for index in 0..60_usize {
        stream += &format!(
            "commit refs/heads/main\nmark :{}\ncommitter A <a> {index} +0000\ndata 0\n",
            index + 1
        );
        let (mut path, mut lines) = (
            "file".to_owned(),
            Vec::from_iter((0..100).map(|_| random.random())),
        );
        if index > 0 {
            let parents = [(); 2].map(|()| random.random_range(index.saturating_sub(4)..index));
            (path, lines) = versions[parents[0]].clone();
            stream += &format!("from :{}\n", parents[0] + 1);
            if parents[0] != parents[1] && random.random_bool(0.5) {
                stream += &format!("merge :{}\n", parents[1] + 1);
                lines.extend(&versions[parents[1]].1);
            }
        }
        for _ in 0..random.random_range(0..3) {
            lines.remove(random.random_range(0..lines.len()));
        }
        for _ in 0..random.random_range(0..3) {
            lines.push(random.random());
        }
        lines.sort_unstable();
        lines.dedup();
        if random.random_bool(0.1) {
            path = format!("file-{index}");
        }
        let text = String::from_iter(lines.iter().map(|line| format!("{line}\n")));
        stream += &format!(
            "deleteall\nM 644 inline {path}\ndata {}\n{text}\n",
            text.len()
        );
        versions.push((path, lines));
    }
    (stream, versions.pop().unwrap().0)
}

#[test]
fn each_line_gets_the_commit_that_git_gives_it() {
    for seed in 0..12 {
        let (stream, path) = generate_history(&mut ChaCha8Rng::seed_from_u64(seed));
        let (leaf, git) = (Leaf::new(), Git::from_stream(stream));
        let tip = leaf.import_repository(&git).branches[0].id;
        let lines = leaf
            .history
            .blame_file(tip, path.as_bytes())
            .unwrap()
            .unwrap();
        let expected = git.run(&["blame", "--root", "-l", "-s", "main", "--", &path], "");
        assert_eq!(lines.len(), expected.lines().count());
        for (line, expected_line) in lines.iter().zip(expected.lines()) {
            let manifest = leaf.history.read_manifest(line.id).unwrap();
            assert_eq!(
                manifest.header().get_git_id(),
                Some(&expected_line[..40]),
                "seed {seed}: {expected_line}"
            );
        }
    }
}
