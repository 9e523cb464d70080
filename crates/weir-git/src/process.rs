//! Running git on one repository.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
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

    /// Returns the command `git ARGUMENTS` for this repository.
    pub(crate) fn build_command(&self, arguments: &[&str]) -> Result<Command> {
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
        let path = self.0.canonicalize().map_err(|error| {
            GitError::from_process(arguments, format!("cannot open {:?}: {error}", self.0))
        })?;
        command.env("GIT_CEILING_DIRECTORIES", path.parent().unwrap_or(&path));
        // Grafts and replacements would hide history, and `core.ignorecase` would join paths that differ by case.
        command
            .env("GIT_GRAFT_FILE", "/dev/null/absent")
            .env("GIT_REF_PARANOIA", "1")
            .args(["--no-replace-objects", "-c", "core.ignorecase=false"])
            // The caller has named the repository, which `explicit` asks for.
            .args(["-c", "safe.bareRepository=all"])
            // git keeps several smaller files in memory at a time, and streams larger ones. Its default is 512 MiB.
            .args(["-c", "core.bigFileThreshold=32m"])
            .args(arguments)
            .current_dir(&path);
        Ok(command)
    }

    /// Runs `git ARGUMENTS` while `exchange` uses its pipes. If git fails by itself, its message is the error.
    pub(crate) fn interact<T>(
        &self,
        arguments: &[&str],
        exchange: impl FnOnce(BufWriter<ChildStdin>, BufReader<ChildStdout>) -> Result<T>,
    ) -> Result<T> {
        let make_error = |reason| GitError::from_process(arguments, reason);
        let mut command = self.build_command(arguments)?;
        let mut child = (command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn())
        .map_err(|error| {
            use io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
            let message = format!("cannot start git in {:?}: {error}", self.0);
            match error.kind() {
                NotFound | NotADirectory | PermissionDenied => make_error(message),
                // A limit of descriptors, processes or memory is no fault of the input.
                kind => io::Error::new(kind, message).into(),
            }
        })?;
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

    /// Calls `work` with a function that stores any bytes as an object of `object_type`, and returns its id.
    pub(crate) fn write_objects<T>(
        &self,
        object_type: &str,
        work: impl FnOnce(&mut dyn FnMut(&[u8]) -> Result<String>) -> Result<T>,
    ) -> Result<T> {
        let object_path = tempfile::NamedTempFile::new()?.into_temp_path();
        let arguments = [
            "hash-object",
            "-w",
            "-t",
            object_type,
            "--literally",
            "--no-filters",
            "--stdin-paths",
        ];
        self.interact(&arguments, |mut input, output| {
            let mut ids = output.lines();
            work(&mut |object| {
                fs::write(&object_path, object)?;
                writeln!(input, "{}", object_path.display())?;
                input.flush()?;
                Ok(ids
                    .next()
                    .unwrap_or(Err(io::ErrorKind::UnexpectedEof.into()))?)
            })
        })
    }

    /// Returns whether the commit `ancestor_id` is `descendant_id`, or in its history.
    pub(crate) fn is_ancestor(&self, ancestor_id: &str, descendant_id: &str) -> Result<bool> {
        // `git rev-list A --not B` stops early if commit times are out of order.
        let arguments = ["merge-base", "--independent", ancestor_id, descendant_id];
        Ok(self.run(&arguments, b"")?.trim() == descendant_id.as_bytes())
    }

    /// Returns the object id of each ref.
    pub(crate) fn list_refs(&self) -> Result<BTreeMap<String, String>> {
        let listing = self.run(&["for-each-ref", "--format=%(refname) %(objectname)"], b"")?;
        Ok(ByteSlice::lines(&listing[..])
            .filter_map(|line| line.to_str().ok()?.split_once(' '))
            .map(|(name, git_id)| (name.to_owned(), git_id.to_owned()))
            .collect())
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

/// Returns each of `lines` with a line feed.
pub(crate) fn join_lines(lines: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    let mut text = Vec::new();
    for line in lines {
        text.extend_from_slice(line.as_ref());
        text.push(b'\n');
    }
    text
}
