//! What git's configuration and the files beside it mean for a working tree, whether or not weir made its `.git`.

mod config;
mod config_files;
mod filters;
mod hooks;
mod inheritance;
mod layout;
mod monitor;

pub use self::config::GitConfig;
pub use self::config_files::set_sandbox_root;
pub use self::filters::RequiredFilters;
pub use self::hooks::{COMMIT_HOOK_NAMES, Hook};
pub use self::inheritance::{TreeReader, inherit_from_template, inherit_from_tree};
pub use self::layout::{
    find_excludes_path, find_git_directory, find_submodule_repository, has_stash,
    has_submodule_path, is_linked_git_worktree, read_optional_file, read_sparse_patterns,
};
pub(crate) use self::monitor::{MONITOR_INCLUDES, configure_monitor};
pub use self::monitor::{SERVED_DIRECTORY_NAME, SERVED_FILE_NAME};
