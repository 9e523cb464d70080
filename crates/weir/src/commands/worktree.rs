//! `worktree add`, `list`, `remove`, `mount` and `unmount`.

mod mount;

use std::path::PathBuf;

use clap::Subcommand;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::worktree::{
    AddWorktreeRequest, ListWorktreesRequest, RemoveWorktreeRequest, WorktreeList,
};
use weir_lib::text::{escape_text, format_count};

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
    /// Mount the current tree again, as after a reboot; any command that uses its files does so too
    Mount {
        /// Serve the mount in this process
        #[arg(long)]
        foreground: bool,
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
        } => {
            let request = AddWorktreeRequest {
                directory: directory.into(),
                revision,
                no_git,
                mount,
            };
            context.print_output(&client.run(&request)?, |result| {
                let files = format_count(result.changed_file_count, "file");
                format!("Created {} with {files}.", result.directory.display())
            })
        }
        WorktreeCommand::Mount { foreground } => mount::run_mount(foreground, context),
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
                format!("Removed {}.", result.directory.display())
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
