//! Running git on one repository.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, ChildStdout, Command, Stdio};

use bstr::ByteSlice;

use crate::{GitError, Result};

const PIPE_BUFFER_BYTES: usize = 256 << 10;
const SIGPIPE: i32 = 13;

/// The git repository at a path: a working tree's root, its `.git` directory, or a bare repository.
pub(crate) struct GitRepository<'a>(pub &'a Path);

impl GitRepository<'_> {
    /// Runs `git ARGUMENTS` with `input`, and returns its output.
    pub(crate) fn run(&self, arguments: &[&str], input: &[u8]) -> Result<Vec<u8>> {
        self.read_output(arguments, input, |stdout| {
            let mut output = Vec::new();
            stdout.read_to_end(&mut output)?;
            Ok(output)
        })
    }

    /// Runs `git ARGUMENTS`, which prints one path.
    pub(crate) fn read_path(&self, arguments: &[&str]) -> Result<PathBuf> {
        let output = self.run(arguments, b"")?;
        Ok(OsStr::from_bytes(output.strip_suffix(b"\n").unwrap_or(&output)).into())
    }

    /// Returns the directory that has the objects and the branches.
    pub(crate) fn find_git_directory(&self) -> Result<PathBuf> {
        Ok(self
            .0
            .join(self.read_path(&["rev-parse", "--git-common-dir"])?))
    }

    /// Runs `git ARGUMENTS` with `input`, while `read` consumes its output.
    pub(crate) fn read_output<T>(
        &self,
        arguments: &[&str],
        input: &[u8],
        read: impl FnOnce(&mut dyn BufRead) -> Result<T>,
    ) -> Result<T> {
        self.interact(arguments, |mut stdin, mut stdout| {
            std::thread::scope(|scope| {
                // A failed write means that git exited, which its status reports.
                std::thread::Builder::new().spawn_scoped(scope, move || stdin.write_all(input))?;
                let result = read(&mut stdout);
                drop(stdout);
                result
            })
        })
    }

    /// Runs `git ARGUMENTS` while `exchange` uses its pipes. If git fails by itself, its message is the error.
    pub(crate) fn interact<T>(
        &self,
        arguments: &[&str],
        exchange: impl FnOnce(BufWriter<ChildStdin>, BufReader<ChildStdout>) -> Result<T>,
    ) -> Result<T> {
        let make_error = |reason: String| GitError::Process {
            subcommand: arguments[0].to_owned(),
            reason,
        };
        let mut command = Command::new("git");
        // The environment must not redirect git, and git must not find a repository above the path.
        for name in [
            "GIT_DIR",
            "GIT_WORK_TREE",
            "GIT_OBJECT_DIRECTORY",
            "GIT_COMMON_DIR",
            "GIT_INDEX_FILE",
            "GIT_NAMESPACE",
        ] {
            command.env_remove(name);
        }
        let path = self
            .0
            .canonicalize()
            .map_err(|error| make_error(format!("cannot open {:?}: {error}", self.0)))?;
        command.env("GIT_CEILING_DIRECTORIES", path.parent().unwrap_or(&path));
        // Grafts and replacements would hide history, and `core.ignorecase` would join paths that differ by case.
        command
            .env("GIT_GRAFT_FILE", "/dev/null/absent")
            .env("GIT_REF_PARANOIA", "1")
            .args(["--no-replace-objects", "-c", "core.ignorecase=false"])
            .args(arguments)
            .current_dir(&path);
        let mut child = (command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn())
        .map_err(|error| make_error(format!("cannot start git in {path:?}: {error}")))?;
        let (Some(stdin), Some(stdout), Some(mut stderr)) =
            (child.stdin.take(), child.stdout.take(), child.stderr.take())
        else {
            unreachable!("all three streams are piped")
        };
        let mut message = Vec::new();
        let result = std::thread::scope(|scope| {
            // If no thread starts, all three pipes are closed, so that git ends.
            let message = &mut message;
            std::thread::Builder::new().spawn_scoped(scope, move || stderr.read_to_end(message))?;
            exchange(
                BufWriter::with_capacity(PIPE_BUFFER_BYTES, stdin),
                BufReader::with_capacity(PIPE_BUFFER_BYTES, stdout),
            )
        });
        let status = child.wait()?;
        match result {
            Ok(value) if status.success() => Ok(value),
            _ if status.signal().is_some_and(|signal| signal != SIGPIPE) => Err(
                GitError::Interrupted(format!("`git {}` was killed ({status})", arguments[0])),
            ),
            // git was ended by the closed pipe.
            Err(error) if status.success() || matches!(status.code(), None | Some(141)) => {
                Err(error)
            }
            // git saw its input end early.
            Err(GitError::History(error))
                if !matches!(error, weir_history::HistoryError::Io(_)) =>
            {
                Err(error.into())
            }
            _ => Err(make_error(format!(
                "{} ({status})",
                message.trim().to_str_lossy()
            ))),
        }
    }

    /// Passes each object of `ids`, one per line, to `visit` with its id.
    pub(crate) fn read_objects(
        &self,
        ids: &[u8],
        mut visit: impl FnMut(&str, Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        self.read_output(&["cat-file", "--batch", "--buffer"], ids, |output| {
            let mut line = String::new();
            while output.read_line(&mut line)? > 0 {
                let fields: Vec<&str> = line.split_whitespace().collect();
                let Some(length) = fields.get(2).and_then(|length| length.parse::<u64>().ok())
                else {
                    return Err(GitError::Process {
                        subcommand: "cat-file".to_owned(),
                        reason: line.trim().to_owned(),
                    });
                };
                let mut object = Vec::new();
                (&mut *output).take(length + 1).read_to_end(&mut object)?;
                object.pop();
                visit(fields[0], object)?;
                line.clear();
            }
            Ok(())
        })
    }
}
