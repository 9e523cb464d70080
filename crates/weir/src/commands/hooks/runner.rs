//! Runs hooks and git with an index of their own, as git does for a commit of some paths.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::fs::Access;
use rustix::io::Errno;
use weir_gitdir::settings::Hook;
use weir_lib::{ApiError, ApiResult, ErrorCode, PathContext};

pub(super) const SKIP_HINT: &str = "fix what it reports, or skip the hooks with `--no-verify`";

#[derive(Clone)]
pub(super) struct HookRunner<'a> {
    pub tree_root: &'a Path,
    pub git_directory: &'a Path,
    /// Other temporary files may be put beside it.
    pub index_path: PathBuf,
    /// Whether weir made `git_directory`, and this process may write to it.
    pub may_write: bool,
    /// Where git writes its objects, if a sandbox has `.git` read-only.
    pub object_directory: Option<PathBuf>,
}

impl<'a> HookRunner<'a> {
    pub(super) fn new(
        tree_root: &'a Path,
        git_directory: &'a Path,
        scratch_directory: &Path,
        is_foreign: bool,
    ) -> ApiResult<Self> {
        let real_objects = git_directory.join("objects");
        let mut object_directory = None;
        if real_objects.exists() && rustix::fs::access(&real_objects, Access::WRITE_OK).is_err() {
            let path = object_directory.insert(scratch_directory.join("objects"));
            let alternates = real_objects.as_os_str().as_encoded_bytes();
            fs::create_dir_all(path.join("info"))
                .and_then(|()| fs::write(path.join("info/alternates"), alternates))
                .with_path(path)?;
        }
        Ok(Self {
            tree_root,
            git_directory,
            index_path: scratch_directory.join("index"),
            may_write: !is_foreign && object_directory.is_none(),
            object_directory,
        })
    }

    /// Their stdout goes to stderr, so that `--json` still prints one document.
    pub(super) fn run_hooks(
        &self,
        hooks: &[Hook],
        name: &str,
        arguments: &[&OsStr],
    ) -> ApiResult<()> {
        for hook in hooks {
            let mut command;
            match hook {
                Hook::File(path) => command = Command::new(path),
                Hook::Configured => {
                    command = Command::new("git");
                    command.args(["hook", "run", "--ignore-missing", name, "--"]);
                }
            }
            command.args(arguments).stdout(io::stderr());
            self.run_program(&format!("the {name} hook"), &mut command, &[], 0)?;
        }
        Ok(())
    }

    /// Returns the stdout of git.
    pub(super) fn run_git(&self, arguments: &[&str], input: &[u8]) -> ApiResult<Vec<u8>> {
        self.run_git_up_to_status(arguments, input, 0)
    }

    /// As [`Self::run_git`], and succeeds with an exit status of at most `max_status`.
    pub(super) fn run_git_up_to_status(
        &self,
        arguments: &[&str],
        input: &[u8],
        max_status: i32,
    ) -> ApiResult<Vec<u8>> {
        let mut output_file = tempfile::tempfile()?;
        let mut command = Command::new("git");
        command.stdout(output_file.try_clone()?);
        let name = arguments
            .iter()
            .find(|word| !word.starts_with('-') && !word.contains('='));
        let description = format!("`git {}` for the hooks", name.unwrap_or(&""));
        self.run_program(&description, command.args(arguments), input, max_status)?;
        let mut output = Vec::new();
        output_file.rewind()?;
        output_file.read_to_end(&mut output)?;
        Ok(output)
    }

    fn run_program(
        &self,
        description: &str,
        command: &mut Command,
        input: &[u8],
        max_status: i32,
    ) -> ApiResult<()> {
        let result = self.spawn_program(command).and_then(|mut child| {
            let written = child.stdin.take().expect("stdin is piped").write_all(input);
            let status = child.wait()?;
            if status.success() {
                written.map(|()| status)
            } else {
                Ok(status)
            }
        });
        let message = match result {
            Ok(status) if status.code().is_some_and(|code| code <= max_status) => return Ok(()),
            Ok(status) => format!("{description} failed ({status}), so nothing was committed"),
            Err(error) => format!("cannot run {description}: {error}"),
        };
        Err(ApiError::new(ErrorCode::HookFailed, message).with_hint(SKIP_HINT))
    }

    /// As git does, it passes a script without a `#!` line to the shell.
    fn spawn_program(&self, command: &mut Command) -> io::Result<Child> {
        let spawn = |command: &mut Command| {
            command
                .current_dir(self.tree_root)
                .env_remove("GIT_DIR")
                .env_remove("GIT_WORK_TREE")
                .env("GIT_INDEX_FILE", &self.index_path)
                .envs((self.object_directory.iter()).map(|path| ("GIT_OBJECT_DIRECTORY", path)))
                .env("GIT_EDITOR", ":")
                .stdin(Stdio::piped())
                .spawn()
        };
        match spawn(command) {
            Err(error) if error.raw_os_error() == Some(Errno::NOEXEC.raw_os_error()) => {
                let mut shell = Command::new("/bin/sh");
                shell.arg(command.get_program()).args(command.get_args());
                spawn(shell.stdout(io::stderr()))
            }
            result => result,
        }
    }
}
