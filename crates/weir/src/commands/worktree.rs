//! `worktree add`, `list`, `remove`, `set-token`, `mount` and `unmount`.

mod mount;

use std::path::PathBuf;

use clap::Subcommand;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::worktree::{
    AddWorktreeRequest, ListWorktreesRequest, RemoveWorktreeRequest, SetWorktreeTokenRequest,
    WorktreeList,
};
use weir_lib::text::{escape_text, format_count};

pub(super) use self::mount::serve_tree;
use crate::client::LeafClient;

#[derive(Debug, Subcommand)]
pub(crate) enum WorktreeCommand {
    /// Create another working tree on this leaf's store
    Add {
        /// The directory to create; it must be empty if it exists
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// The revision to check out [default: main]
        #[arg(value_name = "REV")]
        revision: Option<String>,
        /// Do not give the working tree a .git
        #[arg(long)]
        no_git: bool,
        /// Serve the files from the store through FUSE, instead of writing them
        #[arg(long)]
        mount: bool,
        /// Make a tree for a sandbox, whose writes use the token in FILE; `-` is stdin
        #[arg(long, value_name = "FILE", requires = "mount")]
        token_file: Option<PathBuf>,
        /// The user id that owns such a tree, and that its sandbox runs as [default: the daemon's]
        #[arg(long, value_name = "UID", requires = "token_file")]
        owner: Option<u32>,
    },
    /// List this leaf's working trees
    List,
    /// Delete a working tree that `worktree add` created
    Remove {
        /// The working tree's directory
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// Delete it even if it has uncommitted changes or contains another leaf
        #[arg(long, short)]
        force: bool,
    },
    /// Replace the token of a tree that has its own, as before it expires; its unpushed commits use the new one
    SetToken {
        /// The working tree's directory
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// The file with the new token; `-` is stdin
        #[arg(long, value_name = "FILE")]
        token_file: PathBuf,
    },
    /// Mount the current tree again, as after a reboot; any command that uses its files does so too
    Mount {
        /// Serve the mount in this process
        #[arg(long)]
        foreground: bool,
        /// Replace the dead mount at this canonical path, which no command can enter
        #[arg(long, hide = true, requires = "foreground", value_name = "DIR")]
        dead_mount: Option<std::path::PathBuf>,
    },
    /// Unmount the current tree, so that it can be moved or deleted; its edits are kept
    Unmount,
}

/// Runs `worktree`.
pub(crate) fn run_worktree(
    arguments: WorktreeCommand,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    match arguments {
        WorktreeCommand::Add {
            directory,
            revision,
            no_git,
            mount,
            token_file,
            owner,
        } => {
            let request = AddWorktreeRequest {
                directory: directory.into(),
                revision,
                no_git,
                mount,
                token_file: token_file.map(Into::into),
                owner,
            };
            context.print_output(&client.run(&request)?, |result| {
                let files = format_count(result.changed_file_count, "file");
                format!("Created {} with {files}.", result.directory.display())
            })
        }
        WorktreeCommand::SetToken {
            directory,
            token_file,
        } => {
            let request = SetWorktreeTokenRequest {
                directory: directory.into(),
                token_file: token_file.into(),
            };
            context.print_output(&client.run(&request)?, |result| {
                format!("Replaced the token of {}.", result.directory.display())
            })
        }
        WorktreeCommand::Mount { foreground, .. } => mount::run_mount(foreground, context),
        WorktreeCommand::Unmount => mount::run_unmount(context),
        WorktreeCommand::List => {
            context.print_output(&client.run(&ListWorktreesRequest {})?, format_worktrees)
        }
        WorktreeCommand::Remove { directory, force } => {
            let request = RemoveWorktreeRequest {
                directory: directory.into(),
                force,
            };
            context.print_output(&client.run(&request)?, |result| {
                let mut text = format!("Removed {}.", result.directory.display());
                for id in &result.unpushed {
                    text += &format!("\n{id} is not pushed, and stays on this leaf.");
                }
                text
            })
        }
    }
}

fn format_worktrees(list: &WorktreeList) -> String {
    let mut text = String::new();
    for tree in &list.worktrees {
        let id_text = tree
            .id
            .map_or_else(|| "(no commit) ".to_owned(), |id| format!("{id:.12}"));
        text += &escape_text(&format!(
            "{id_text}  {}  {}",
            tree.branch,
            tree.directory.display()
        ));
        text.push('\n');
    }
    text
}
