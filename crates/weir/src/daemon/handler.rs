//! Runs the requests of a connection.

use std::io::{self, Write};
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use weir_console::options::convert_seconds;
use weir_lib::location::{FileIdentity, Location, is_trusted_user};
use weir_lib::operations::reclone::{RECLONE_OPERATION, RecloneRequest, StagedStore};
use weir_lib::operations::worktree::{AddWorktreeRequest, RemoveWorktreeRequest};
use weir_lib::operations::{
    Access, OPERATION_NAMES, Operation, OperationRecord, OperationVisitor, run_operation,
    visit_operation,
};
use weir_lib::{
    ApiError, ApiResult, Context, Environment, ErrorCode, Leaf, PathContext, SandboxedTree, Session,
};
use weir_node::Connectivity;

use super::access::{AccessChecker, check_relayed_write};
use super::base_cache::BaseCacheSizer;
use super::connection::Connection;
use super::ownership::LeafOwnership;
use super::protocol::{
    DaemonStatus, Reply, Request, STATUS_OPERATION, STOP_OPERATION, VERSION, hash_token,
};
use super::reclone::RecloneSchedule;
use super::record_locks::RecordLocks;
use super::remote_caller::RemoteCaller;
use super::sandbox_client::{
    ACKNOWLEDGE_OPERATION, Acknowledgement, SandboxClient, check_operation,
};
use super::sandbox_listeners::SandboxListeners;
use super::unread_results::UnreadResults;

/// What the connections of one opening of the leaf share.
pub(crate) struct RequestHandler {
    /// The leaf, or why it could not be opened again.
    /// Each request holds the lock for reading, and a reclone takes it for writing.
    pub leaf: RwLock<ApiResult<Leaf>>,
    /// The context that the daemon was started with, which has its token.
    pub daemon_context: Context,
    pub ownership: Arc<LeafOwnership>,
    pub base_cache_sizer: Mutex<BaseCacheSizer>,
    /// Each running request holds a clone, so that a reclone can tell when those before an attempt have ended.
    pub command_generation: Mutex<Arc<()>>,
    pub reclone_schedule: Mutex<RecloneSchedule>,
    pub record_locks: RecordLocks,
    pub unread_results: UnreadResults,
    pub sandbox_listeners: Arc<SandboxListeners>,
    /// A byte that is written here stops the daemon.
    pub stop_sender: Arc<UnixStream>,
}

impl RequestHandler {
    /// Answers requests until the connection is closed.
    pub(crate) fn serve_connection(&self, connection: &Arc<Connection>) -> io::Result<()> {
        // The socket's mode allows no other user, but someone may have changed it.
        let uid = connection.read_peer()?.uid;
        if connection.sandbox.is_none() && !is_trusted_user(uid) {
            let message = format!("the daemon serves only its own user and root, not uid {uid}");
            let error = ApiError::new(ErrorCode::Forbidden, message)
                .with_hint("give each user a leaf of its own");
            return connection.finish_request(Err::<(), _>(error));
        }
        let mut sandbox_client = None;
        loop {
            let mut request = match connection.read_request() {
                Ok(request) => request,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    let error = ApiError::new(ErrorCode::Usage, error.to_string());
                    connection.finish_request(Err::<(), _>(error))?;
                    continue;
                }
                Err(error) if error.kind() == io::ErrorKind::FileTooLarge => {
                    let error = ApiError::new(ErrorCode::LimitExceeded, error.to_string());
                    return connection.finish_request(Err::<(), _>(error));
                }
                Err(error) => return Err(error),
            };
            self.ownership.exit_if_replaced();
            connection.start_request()?;
            let mut record = None;
            let result = catch_unwind(AssertUnwindSafe(|| {
                self.run_repeatedly(&mut request, connection, &mut sandbox_client, &mut record)
            }))
            .unwrap_or_else(|_| Err(build_panic_error()));
            let error_code = result.as_ref().err().map(|error| error.code);
            match record {
                Some(record) if OperationRecord::is_final_outcome(error_code) => self
                    .unread_results
                    .deliver_result(record, connection, || connection.finish_request(result))?,
                record => {
                    // This precedes the reply, since the next request may come on another connection.
                    if let Some(record) = record
                        && !connection.is_disconnected()
                        && let Err(error) = record.acknowledge_outcome(error_code)
                    {
                        tracing::warn!(%error, "cannot update the record of an operation");
                    }
                    connection.finish_request(result)?;
                }
            }
        }
    }

    /// Opens the leaf, which must be closed.
    pub(crate) fn reopen_leaf(&self) -> ApiResult<Leaf> {
        catch_open_error(|| {
            Leaf::open(
                &self.ownership.lock,
                Connectivity::Daemon,
                &self.daemon_context,
            )
        })
    }

    /// As [`Self::run_request`], and again each time that it yields to an exchange of the store.
    fn run_repeatedly(
        &self,
        request: &mut Request,
        connection: &Arc<Connection>,
        sandbox_client: &mut Option<SandboxClient>,
        record: &mut Option<OperationRecord>,
    ) -> ApiResult<Box<RawValue>> {
        connection.has_streamed.store(false, Relaxed);
        connection.continuation.clear();
        loop {
            let (start_time, _generation) =
                (Instant::now(), self.command_generation.lock().clone());
            let result = self.run_request(request, connection, sandbox_client, record);
            if !connection.needs_repetition.swap(false, Relaxed)
                || connection.has_streamed.load(Relaxed)
                || !result.as_ref().is_err_and(|error| error.retryable)
            {
                return result;
            }
            if let Some(seconds) = &mut request.timeout_seconds {
                *seconds = (*seconds - start_time.elapsed().as_secs_f64()).max(0.0);
            }
        }
    }

    /// Sets `record` if the daemon is to acknowledge the outcome for the client. The first request of a sandboxed
    /// tree's connection sets `sandbox_client`.
    fn run_request(
        &self,
        request: &Request,
        connection: &Arc<Connection>,
        sandbox_client: &mut Option<SandboxClient>,
        record: &mut Option<OperationRecord>,
    ) -> ApiResult<Box<RawValue>> {
        if connection.sandbox.is_some() {
            check_operation(&request.operation)?;
        }
        if request.operation == STOP_OPERATION {
            (&*self.stop_sender).write_all(&[0])?;
            return Ok(encode_status());
        }
        if let Some(version) = &request.version {
            super::upgrade::check_client_version(version)?;
        }
        let leaf_guard = self.leaf.read();
        let leaf = leaf_guard.as_ref().map_err(|cause| {
            let message = format!("the daemon cannot open the leaf again yet: {cause}");
            ApiError::new(ErrorCode::Unavailable, message).with_hint("run the command again")
        })?;
        let tree = connection.sandbox.as_ref().map(|name| {
            leaf.sandboxes.get(&name.0).ok_or_else(|| {
                ApiError::new(ErrorCode::NotARepository, "the host has removed this tree")
            })
        });
        let tree = tree.transpose()?;
        if let Some(tree) = tree.as_ref().filter(|_| sandbox_client.is_none()) {
            *sandbox_client = Some(SandboxClient::admit(connection, request, tree)?);
        }
        let sandbox = sandbox_client.as_ref().zip(tree.as_deref());
        let command = sandbox.map(|(client, tree)| tree.begin_command(&client.thread));
        let call = OperationCall {
            leaf: command.as_ref().map_or(leaf, |command| command.leaf),
            sandbox,
            request,
            connection,
            record,
            record_locks: &self.record_locks,
            unread_results: &self.unread_results,
        };
        if request.operation == STATUS_OPERATION {
            call.check_token()?;
            return Ok(encode_status());
        }
        if let Some((_, tree)) = sandbox {
            if request.operation == ACKNOWLEDGE_OPERATION {
                let Acknowledgement { record, error_code } = call.parse_parameters()?;
                let record = OperationRecord::from_name(&record, &tree.root).ok_or_else(|| {
                    ApiError::new(
                        ErrorCode::Usage,
                        format!("{record:?} is not the name of a record"),
                    )
                })?;
                record.acknowledge_outcome(error_code)?;
                return Ok(encode_result(&NoParameters {}));
            }
            call.leaf.check_own_token()?;
        }
        if request.operation == RECLONE_OPERATION {
            let cause = call.parse_parameters::<RecloneRequest>()?.get_cause();
            call.check_token()?;
            let (_, context) = call.describe_caller(true)?;
            let staged = StagedStore::download(leaf, cause, &context)?;
            drop(command);
            drop(leaf_guard);
            return Ok(encode_result(&self.replace_store(staged, cause, &context)?));
        }
        self.base_cache_sizer
            .lock()
            .handle_command(leaf.node.store());
        let result = visit_operation(&request.operation, call).unwrap_or_else(|| {
            let message = format!("there is no operation {:?}", request.operation);
            let hint = format!("the operations are {}", OPERATION_NAMES.join(", "));
            Err(ApiError::new(ErrorCode::Usage, message).with_hint(hint))
        });
        if [AddWorktreeRequest::NAME, RemoveWorktreeRequest::NAME].contains(&&*request.operation)
            && let Err(error) = self.sandbox_listeners.synchronize(leaf)
        {
            tracing::warn!(%error, "cannot listen for a tree");
        }
        result
    }
}

/// Calls `open`, and logs its error. Thread pools panic if the process may not start a thread.
pub(super) fn catch_open_error(open: impl FnOnce() -> ApiResult<Leaf>) -> ApiResult<Leaf> {
    catch_unwind(AssertUnwindSafe(open))
        .unwrap_or_else(|_| Err(ApiError::new(ErrorCode::Internal, "opening it panicked")))
        .inspect_err(|error| tracing::warn!(%error, "cannot open the leaf"))
}

struct OperationCall<'a> {
    leaf: &'a Leaf,
    sandbox: Option<(&'a SandboxClient, &'a SandboxedTree)>,
    request: &'a Request,
    connection: &'a Arc<Connection>,
    record: &'a mut Option<OperationRecord>,
    record_locks: &'a RecordLocks,
    unread_results: &'a UnreadResults,
}

impl OperationVisitor for OperationCall<'_> {
    type Output = ApiResult<Box<RawValue>>;

    fn visit<R: Operation>(self) -> Self::Output {
        let operation: R = self.parse_parameters()?;
        // A query uses no token, or asks a hub with the caller's own if the daemon has been given it.
        if operation.get_access() != Access::Query || self.request.token_hash.is_some() {
            self.check_token()?;
        }
        let (tree_root, context) = self.describe_caller(operation.get_access() != Access::Query)?;
        let _record_guard;
        if operation.keeps_record() {
            let record = OperationRecord::locate(&operation, &tree_root, &context);
            _record_guard = self.record_locks.lock_record(&record, &context)?;
            self.leaf.check_caller(&context)?;
            self.unread_results.settle_record(&record);
            if self.request.keep_record {
                let path = match &context.caller_view {
                    Some(view) => &view.root.join(
                        record
                            .get_path()
                            .strip_prefix(&tree_root)
                            .expect("it is in the tree"),
                    ),
                    None => record.get_path(),
                };
                self.connection
                    .send_reply(&Reply::Record(path.into()), &[])?;
            } else {
                *self.record = Some(record);
            }
        }
        let session = Session::new(self.leaf, &tree_root);
        Ok(encode_result(&run_operation(
            &operation, &session, &context,
        )?))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NoParameters {}

impl OperationCall<'_> {
    fn parse_parameters<T: DeserializeOwned>(&self) -> ApiResult<T> {
        let request = self.request;
        let parameters = request.parameters.as_deref().map_or("{}", RawValue::get);
        let deserializer = &mut serde_json::Deserializer::from_str(parameters);
        serde_path_to_error::deserialize(deserializer).map_err(|error| {
            let message = format!("invalid parameters of `{}`: {error}", request.operation);
            ApiError::new(ErrorCode::Usage, message)
        })
    }

    /// Returns the request's working tree and its context.
    fn describe_caller(&self, needs_write: bool) -> ApiResult<(PathBuf, Context)> {
        if let Some((client, tree)) = self.sandbox {
            let (view, foreign_mounts) =
                client.locate_tree(self.connection, self.request, tree, needs_write)?;
            weir_gitdir::settings::set_sandbox_root(&view.root, &tree.root);
            *self.connection.root_paths.lock() = Some((tree.root.clone(), view.root.clone()));
            let access =
                AccessChecker::for_sandbox(self.connection.clone(), &tree.root, foreign_mounts);
            let mut context = self.build_context(&tree.root, access)?;
            let directory = view
                .directory
                .strip_prefix(&view.root)
                .expect("it is below the root");
            context.environment.working_directory = tree.root.join(directory);
            context.environment.token = None;
            context.caller_view = Some(view);
            return Ok((tree.root.clone(), context));
        }
        let Some(tree) = self.request.tree.as_ref().filter(|path| path.is_absolute()) else {
            let message = "`tree` must be the absolute path of a working tree";
            return Err(ApiError::new(ErrorCode::Usage, message));
        };

        let access = AccessChecker::new(self.connection.clone(), needs_write)?;
        let tree_root = access.resolve_directory(tree)?;
        self.check_leaf(&tree_root)?;
        if needs_write {
            check_relayed_write(self.connection, &self.leaf.directory)?;
        }
        let context = self.build_context(&tree_root, access)?;
        Ok((tree_root, context))
    }

    /// Fails unless `tree_root` is a working tree of this daemon's leaf.
    fn check_leaf(&self, tree_root: &Path) -> ApiResult<()> {
        let identify = |path: &Path| path.metadata().map(FileIdentity::from).with_path(path);
        if let Some(location) = Location::read(tree_root)?
            && (location.leaf_directory == self.leaf.directory
                || identify(&location.leaf_directory)? == identify(&self.leaf.directory)?)
        {
            return location.refuse_private_view();
        }
        let message = format!(
            "{} is not the root of a working tree of this daemon's leaf",
            tree_root.display()
        );
        Err(ApiError::new(ErrorCode::NotARepository, message).with_hint("run `weir worktree list`"))
    }

    fn build_context(&self, tree_root: &Path, access: AccessChecker) -> ApiResult<Context> {
        let request = self.request;
        let timeout = request
            .timeout_seconds
            .map(convert_seconds)
            .transpose()
            .map_err(|message| {
                ApiError::new(ErrorCode::Usage, message).with_context("`timeout_seconds`")
            })?;
        let author = request
            .author
            .as_deref()
            .filter(|author| !author.trim().is_empty());
        let tree_caller = request.caller.clone().unwrap_or_default();
        let environment = Environment {
            working_directory: match &request.directory {
                Some(directory) => tree_root.join(&**directory),
                None => tree_root.to_owned(),
            },
            author: author.unwrap_or("unknown").to_owned(),
            token: request.token.clone(),
            tree_caller,
            shows_progress: request.progress,
        };
        let connection = self.connection.clone();
        let caller = Arc::new(RemoteCaller { connection, access });
        Ok(Context::new(environment, timeout, caller))
    }

    fn check_token(&self) -> ApiResult<()> {
        let token_hash = self.request.token.as_deref().map(hash_token);
        match token_hash.or(self.request.token_hash) {
            Some(hash) if hash != hash_token(&self.leaf.node.get_config().token) => {
                Err(build_token_error(self.sandbox.is_some()))
            }
            _ => Ok(()),
        }
    }
}

fn encode_status() -> Box<RawValue> {
    encode_result(&DaemonStatus {
        pid: std::process::id(),
        version: VERSION.to_owned(),
    })
}

fn encode_result(result: &impl Serialize) -> Box<RawValue> {
    to_raw_value(result).expect("results serialize to JSON")
}

/// The trees that have no token of their own all push with the daemon's.
fn build_token_error(is_sandboxed: bool) -> ApiError {
    if is_sandboxed {
        let message =
            "WEIR_TOKEN is not the token that the host gave this tree, so the command was not run";
        return ApiError::new(ErrorCode::InvalidState, message).with_hint("unset WEIR_TOKEN");
    }
    let message =
        "WEIR_TOKEN is not the token that this leaf's daemon uses, so the command was not run";
    ApiError::new(ErrorCode::InvalidState, message).with_hint(
        "to switch the leaf to WEIR_TOKEN, run `weir daemon stop`, then `weir daemon start`; to keep the daemon's token, unset WEIR_TOKEN",
    )
}

fn build_panic_error() -> ApiError {
    ApiError::new(
        ErrorCode::Internal,
        "the command panicked inside the daemon",
    )
    .with_hint("see .weir/daemon.log; run `weir daemon stop`, then `weir daemon start`")
}
