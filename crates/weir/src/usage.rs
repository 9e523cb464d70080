//! Help and usage errors.

use std::ffi::OsString;

use clap::error::{ContextKind, ErrorKind};
use weir_console::output::{ErrorFormat, report_error};
use weir_lib::{ApiError, ErrorCode};

/// Prints help, the version or a usage error, and returns the exit status. A usage error is a JSON document if
/// `--json` was given.
pub(crate) fn report_usage(error: &clap::Error, command_line: &[OsString]) -> u8 {
    let format = ErrorFormat::from_command_line(command_line);
    let unknown_word = match error.kind() {
        ErrorKind::InvalidSubcommand => error.get(ContextKind::InvalidSubcommand),
        ErrorKind::UnknownArgument => error.get(ContextKind::InvalidArg),
        _ => None,
    };
    // The parser takes the remote of `push origin main` for an id.
    let pushed_word = (command_line
        .iter()
        .skip_while(|word| *word != "push")
        .nth(1))
    .filter(|_| error.kind() == ErrorKind::MissingRequiredArgument);
    let git_word = (unknown_word.map(ToString::to_string))
        .or(pushed_word.map(|word| word.display().to_string()));
    let git_hint = git_word.and_then(|word| find_git_hint(&word));
    if !error.use_stderr() || (format == ErrorFormat::Text && git_hint.is_none()) {
        let _ = error.print();
        return if error.use_stderr() {
            ErrorCode::Usage.get_exit_status()
        } else {
            0
        };
    }
    let text = error.render().to_string();
    let message = match text
        .strip_prefix("error: ")
        .and_then(|text| text.split("\n\n").next())
    {
        Some(summary) => summary.split_whitespace().collect::<Vec<_>>().join(" "),
        None => "a subcommand is required".to_owned(),
    };
    let hint = git_hint.unwrap_or("run `weir help COMMAND` for its options");
    report_error(
        &ApiError::new(ErrorCode::Usage, message).with_hint(hint),
        format,
    )
}

/// Agents type git's commands and options out of habit. The parser would suggest by spelling, such as `land` for `add`.
fn find_git_hint(git_word: &str) -> Option<&'static str> {
    Some(match git_word {
        "add" | "rm" | "mv" => {
            "there is no staging area: change the files, then run `weir commit -m MESSAGE`"
        }
        "branch" => {
            "`weir heads --open` lists the branches, and `weir checkout --new-branch NAME` starts one"
        }
        "switch" => "run `weir checkout REV`",
        "fetch" => "run `weir pull`, which leaves the working tree alone",
        "rebase" => "history is never rewritten: run `weir merge REV`",
        "reset" => {
            "`weir restore PATH` discards uncommitted changes, and `weir revert REV` undoes a commit"
        }
        "rev-parse" => {
            "`weir status --json` has the checked-out `id`, and `weir show REV --name-only --json` any other"
        }
        "ls-files" | "ls-tree" => "run `weir files HEAD`",
        "stash" => "run `weir commit -m MESSAGE --branch NAME`, or `weir worktree add DIR`",
        "init" => "run `weir cluster up --directory DIR`, then `weir clone DIR/client.toml TREE`",
        "-a" | "--cached" | "--staged" => {
            "there is no staging area: `weir commit -m MESSAGE` takes every change"
        }
        "--amend" => "history is never rewritten: commit again, or run `weir revert HEAD`",
        "origin" | "remote" | "-u" | "--set-upstream" => {
            "there are no remotes: `weir push` and `weir pull` sync every branch"
        }
        "--rebase" => {
            "`weir pull` leaves the working tree alone, and `weir merge --all-heads` then merges"
        }
        "--oneline" => "`weir log` prints one line for each commit, and `weir show REV` the rest",
        "--name-status" => {
            "`weir diff --name-only` lists the files, and `--json` adds the kind of each change"
        }
        "--porcelain" | "--short" | "--format" | "--pretty" => {
            "`--json` prints a form for programs"
        }
        "-F" => "pass the message itself, as in `-m \"$(cat FILE)\"`",
        _ => return None,
    })
}
