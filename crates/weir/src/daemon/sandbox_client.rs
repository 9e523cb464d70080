//! A client on the socket of a sandboxed tree. The socket determines its tree and its token.

use std::cell::RefCell;
use std::path::{Component, Path};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_lib::operations::Operation;
use weir_lib::operations::clone::PopulateRequest;
use weir_lib::operations::git::FinishImportRequest;
use weir_lib::operations::reclone::RECLONE_OPERATION;
use weir_lib::operations::scope::WidenScopeRequest;
use weir_lib::operations::store::StoreRequest;
use weir_lib::operations::worktree::{
    AddWorktreeRequest, InitializeGitRequest, ListWorktreesRequest, RemoveWorktreeRequest,
    SetWorktreeTokenRequest,
};
use weir_lib::{
    ApiError, ApiResult, CallerView, ConfinedThread, ErrorCode, PathContext, SandboxedTree,
};
use weir_worktree::mount::read_device;

use super::access::{ClientMounts, ForeignMounts};
use super::connection::Connection;
use super::protocol::{Request, STOP_OPERATION};

/// The operation with which a client that cannot write `.weir` deletes or updates the record of an operation.
pub(crate) const ACKNOWLEDGE_OPERATION: &str = "acknowledge_outcome";

/// The operations that concern the whole leaf.
const LEAF_OPERATIONS: [&str; 11] = [
    STOP_OPERATION,
    RECLONE_OPERATION,
    WidenScopeRequest::NAME,
    StoreRequest::NAME,
    FinishImportRequest::NAME,
    PopulateRequest::NAME,
    InitializeGitRequest::NAME,
    AddWorktreeRequest::NAME,
    ListWorktreesRequest::NAME,
    RemoveWorktreeRequest::NAME,
    SetWorktreeTokenRequest::NAME,
];

/// The parameters of [`ACKNOWLEDGE_OPERATION`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Acknowledgement {
    /// The file name of the record.
    pub record: String,
    pub error_code: Option<ErrorCode>,
}

/// What the thread of a connection knows once it is confined.
pub(super) struct SandboxClient {
    pub thread: ConfinedThread,
    mounts: RefCell<ClientMounts>,
    /// The device of the tree's mount just before `mounts` were first read.
    device: (u32, u32),
}

/// Fails if `operation` needs the leaf's own socket.
pub(super) fn check_operation(operation: &str) -> ApiResult<()> {
    if !LEAF_OPERATIONS.contains(&operation) {
        return Ok(());
    }
    let message = format!("`{operation}` is not allowed in a tree with its own token");
    Err(ApiError::new(ErrorCode::Forbidden, message)
        .with_hint("it concerns the whole leaf, so the host must run it there"))
}

impl SandboxClient {
    /// Confines the current thread, which serves `connection`, to `tree`. `request` is its first.
    pub(super) fn admit(
        connection: &Arc<Connection>,
        request: &Request,
        tree: &SandboxedTree,
    ) -> ApiResult<Self> {
        if tree.needs_mounting() {
            tree.mount()?;
        }
        let is_at_export = (request.tree.as_deref()).is_none_or(|path| path == tree.directory);
        let directory = is_at_export.then_some(&*tree.directory);
        Ok(Self {
            device: read_device(&tree.root).with_path(&tree.directory)?,
            mounts: ClientMounts::read(connection, directory)?.into(),
            thread: tree.confine_thread()?,
        })
    }

    /// Returns where the client of `request` sees `tree`, and the paths in it that a mount hides from the client or, if
    /// it `needs_write`, protects.
    pub(super) fn locate_tree(
        &self,
        connection: &Connection,
        request: &Request,
        tree: &SandboxedTree,
        needs_write: bool,
    ) -> ApiResult<(CallerView, ForeignMounts)> {
        let (major, minor) = read_device(&tree.root).with_path(&tree.directory)?;
        let device = format!("{major}:{minor}");
        let mut mounts = self.mounts.borrow_mut();
        let mount_table = mounts.refresh_table(connection)?;
        let mut roots = mount_table.iterate_roots_of(device.as_bytes());
        let root = match &request.tree {
            Some(path) => roots.find(|root| *root == &**path),
            // A sandbox may also see the tree through a read-only view of the whole host.
            None => (roots.filter(|root| *root != tree.root)).min_by_key(|root| {
                (mount_table.list_masked_paths(root, true).first()).is_some_and(|path| path == "")
            }),
        };
        let Some(root) = root else {
            if (major, minor) != self.device {
                let message = "the tree has been mounted again since this connection began";
                return Err(ApiError::new(ErrorCode::Unavailable, message)
                    .with_hint("run the command again, on a new connection"));
            }
            let path = request.tree.as_deref().unwrap_or(Path::new("the caller"));
            let message = format!("{} is not the tree of this socket", path.display());
            return Err(ApiError::new(ErrorCode::Forbidden, message).with_hint(
                "bind the whole tree into the sandbox, and use its own .weir/daemon.sock",
            ));
        };
        let foreign_mounts = ForeignMounts::list(needs_write, |needs_write| {
            let mut paths = mount_table.list_masked_paths(root, needs_write);
            paths.retain(|path| !path.starts_with(".weir") && !path.starts_with(".git"));
            paths
        });
        if foreign_mounts.paths.first().is_some_and(|path| path == "") {
            let message = format!("the caller cannot write {}", root.display());
            return Err(ApiError::new(ErrorCode::Forbidden, message).with_hint(
                "the daemon does only what its caller could; change the sandbox's rules",
            ));
        }
        let directory = root.join(request.directory.as_deref().unwrap_or(root));
        if !directory.starts_with(root)
            || directory
                .components()
                .any(|name| name == Component::ParentDir)
        {
            let message = format!("`directory` is not a plain path below {}", root.display());
            return Err(ApiError::new(ErrorCode::InvalidPath, message));
        }
        let root = root.to_owned();
        Ok((CallerView { root, directory }, foreign_mounts))
    }
}
