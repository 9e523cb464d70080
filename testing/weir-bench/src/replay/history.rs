//! The end of a repository's first-parent history, as a linear `main` that grows during a run.

use std::collections::VecDeque;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use super::tools::{read_git_line, run_git};

pub(super) struct History {
    /// A bare repository that borrows the source's objects. The root of its `main` has the first tree of the replay.
    pub(super) directory: PathBuf,
    /// The source's commits whose trees `main` has not reached, oldest first.
    commits: VecDeque<String>,
    tip: Option<String>,
}

impl History {
    /// Takes the last `commit_count` commits up to `revision`, and puts the first on `main` in `directory`.
    pub(super) fn open(
        source: &Path,
        revision: &str,
        commit_count: usize,
        directory: &Path,
    ) -> Result<Self> {
        let limit = format!("--max-count={commit_count}");
        let arguments = [
            "rev-list",
            "--first-parent",
            "--reverse",
            &limit,
            revision,
            "--",
        ];
        let commits = read_git_line(source, &arguments)?;
        let commits = VecDeque::from_iter(commits.lines().map(str::to_owned));
        ensure!(
            commits.len() == commit_count,
            "{revision} has {} first-parent commits, and the replay needs {commit_count}: lower --handoffs or --landings",
            commits.len()
        );
        let arguments = [
            "rev-parse",
            "--path-format=absolute",
            "--git-path",
            "objects",
        ];
        let object_directory = read_git_line(source, &arguments)?;
        fs::create_dir(directory)?;
        let format = format!("--object-format={}", read_object_format(source)?);
        run_git(
            directory,
            &["init", "--bare", "--initial-branch=main", &format],
        )?;
        fs::write(directory.join("objects/info/alternates"), object_directory)?;
        let mut history = Self {
            directory: directory.to_owned(),
            commits,
            tip: None,
        };
        history.advance_main(1)?;
        Ok(history)
    }

    pub(super) fn advance_main(&mut self, commit_count: usize) -> Result<()> {
        for commit in self.commits.drain(..commit_count) {
            let tree = format!("{commit}^{{tree}}");
            let mut arguments = vec!["commit-tree", &tree, "-m", &commit];
            arguments.extend(self.tip.iter().flat_map(|tip| ["-p", tip]));
            self.tip = Some(read_git_line(&self.directory, &arguments)?);
        }
        let tip = self.tip.as_ref().expect("commit_count is positive");
        run_git(&self.directory, &["update-ref", "refs/heads/main", tip]).map(drop)
    }

    /// Returns the source's commit that follows `main`.
    pub(super) fn get_next_commit(&self) -> &str {
        &self.commits[0]
    }

    /// Writes the changes of the next commit to a file for `git apply`, and returns its path.
    pub(super) fn write_next_patch(&self) -> Result<PathBuf> {
        let options = ["diff-tree", "--binary", "--ignore-submodules", "main"];
        let patch = run_git(
            &self.directory,
            &[&options[..], &[self.get_next_commit()]].concat(),
        )?;
        let path = self.directory.join("next.patch");
        fs::write(&path, patch)?;
        Ok(path)
    }
}

pub(super) fn read_object_format(repository: &Path) -> Result<String> {
    read_git_line(repository, &["rev-parse", "--show-object-format"])
}
