//! Runs a command's operations: in the leaf's daemon, or in this process if none is running.

use std::cell::RefCell;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use weir_console::console::write_stdout;
use weir_console::spool::SpoolGuard;
use weir_history::History;
use weir_lib::location::{LeafLock, Location};
use weir_lib::operations::git::{LeafStore, use_session_store};
use weir_lib::operations::reclone::{
    RECLONE_OPERATION, RecloneRequest, RecloneResult, StagedStore,
};
use weir_lib::operations::{
    Access, Operation, OperationRecord, find_missing_tree_manifest, run_operation,
};
use weir_lib::{ApiResult, Context, ErrorCode, Leaf, Session};
use weir_node::Connectivity;

use crate::daemon::client::{DaemonClient, Dispatch};
use crate::daemon::query_or_lock;
use crate::daemon::remote_store::RemoteStore;

/// One command's access to a leaf. It keeps its connection, or the open leaf, between operations.
pub(crate) struct LeafClient<'a> {
    location: &'a Location,
    context: Context,
    daemon: RefCell<DaemonClient>,
    local_leaf: RefCell<Option<LocalLeaf>>,
    /// The record of each operation that has ended, with its error code.
    finished_records: RefCell<Vec<(OperationRecord, Option<ErrorCode>)>>,
}

/// A leaf that this process owns.
struct LocalLeaf {
    leaf: Leaf,
    _lock: LeafLock,
    spool: SpoolGuard,
}

impl Drop for LocalLeaf {
    fn drop(&mut self) {
        self.leaf.close();
    }
}

impl<'a> LeafClient<'a> {
    /// Connects, or opens the leaf, on the first operation.
    pub(crate) fn new(location: &'a Location, context: &'a Context) -> ApiResult<Self> {
        let mut context = context.clone();
        context.environment.tree_caller = weir_worktree::Caller::read(&location.tree_root)?;
        Ok(LeafClient {
            location,
            daemon: DaemonClient::new(location, &context).into(),
            context,
            local_leaf: RefCell::default(),
            finished_records: RefCell::default(),
        })
    }

    /// Runs `operation` and returns its result.
    pub(crate) fn run<R: Operation>(&self, operation: &R) -> ApiResult<R::Output> {
        let result = self.dispatch_operation(operation);
        if operation.keeps_record() {
            let record =
                OperationRecord::locate(operation, &self.location.tree_root, &self.context);
            let error_code = result.as_ref().err().map(|error| error.code);
            self.finished_records
                .borrow_mut()
                .push((record, error_code));
        }
        result
    }

    /// Returns the root of the command's working tree.
    pub(crate) fn get_tree_root(&self) -> &Path {
        &self.location.tree_root
    }

    /// Lets other processes open the leaf until the next operation.
    pub(crate) fn release_leaf(&self) {
        self.local_leaf.take();
    }

    /// Calls `work` in this process, with the leaf's store. It must precede the command's operations.
    pub(crate) fn use_store<T>(
        &self,
        work: impl FnOnce(LeafStore<'_>) -> ApiResult<T>,
    ) -> ApiResult<T> {
        let mut local_leaf = self.local_leaf.borrow_mut();
        assert!(local_leaf.is_none(), "this process holds the lock already");
        let Dispatch::Locked(lock) = query_or_lock(self.location, &self.context)? else {
            let store = Arc::new(RemoteStore::new(self.location, &self.context));
            return work(LeafStore {
                catalog: &*store,
                history: &History::new(store.clone()),
                sink: &*store,
                matcher: &|query| store.match_import(query),
            });
        };
        let leaf = &local_leaf
            .insert(self.open_leaf(lock, Connectivity::Client)?)
            .leaf;
        leaf.require_whole_log()?;
        let session = Session::new(leaf, &self.location.tree_root);
        let result = use_session_store(&session, &self.context, work);
        // Without a daemon, nothing would fetch the good copy afterwards.
        if let Err(error) = &result
            && error.code == ErrorCode::Damaged
        {
            leaf.wait_for_repairs(Instant::now() + self.context.get_timeout(), &self.context);
        }
        result
    }

    /// Replaces the leaf's store. It must be the command's only operation.
    pub(crate) fn reclone_leaf(&self, parameters: RecloneRequest) -> ApiResult<RecloneResult> {
        let mut daemon = self.daemon.borrow_mut();
        let mut request = daemon.build_request(RECLONE_OPERATION);
        request.parameters =
            Some(serde_json::value::to_raw_value(&parameters).expect("the parameters serialize"));
        let lock = match daemon.send_or_lock(&request, &[])? {
            Dispatch::Finished(result) => return Ok(result),
            Dispatch::Locked(lock) => lock,
        };
        let leaf = Leaf::open(&lock, Connectivity::Client, &self.context)?;
        let staged = StagedStore::download(&leaf, parameters.get_cause(), &self.context);
        let retired = staged.and_then(|staged| staged.install(&leaf));
        leaf.close();
        retired?.delete()
    }

    /// Releases the leaf and delivers the rest of the output. The same command line is a new command
    /// after that.
    pub(crate) fn acknowledge_outcome(self) -> ApiResult<()> {
        drop(self.local_leaf);
        write_stdout(&[])?;
        for (record, error_code) in self.finished_records.into_inner() {
            // The outcome is printed, so this cannot become the command's error.
            let result = if !self.location.is_sandboxed {
                record.acknowledge_outcome(error_code)
            } else if OperationRecord::is_changed_by_outcome(error_code) {
                self.daemon
                    .borrow_mut()
                    .acknowledge_outcome(&record, error_code)
            } else {
                Ok(())
            };
            if let Err(error) = result {
                self.context.report_notice(&format!(
                    "the same command will count as a retry of this one: {error}"
                ));
            }
        }
        Ok(())
    }

    fn dispatch_operation<R: Operation>(&self, operation: &R) -> ApiResult<R::Output> {
        let connectivity = match operation.get_access() {
            Access::Query | Access::Local => Connectivity::Offline,
            Access::Network => Connectivity::Client,
        };
        self.run_with_connectivity(operation, connectivity)
    }

    fn run_with_connectivity<R: Operation>(
        &self,
        operation: &R,
        connectivity: Connectivity,
    ) -> ApiResult<R::Output> {
        let mut local_leaf = self.local_leaf.borrow_mut();
        if let Some(local) = &*local_leaf {
            let must_connect =
                connectivity == Connectivity::Client && local.leaf.connectivity != connectivity;
            if must_connect || local.spool.has_output() {
                *local_leaf = None;
                write_stdout(&[])?;
            }
        }
        let local = match &*local_leaf {
            Some(local) => local,
            None => {
                let mut daemon = self.daemon.borrow_mut();
                match daemon.run_or_lock(operation, operation.list_input_paths())? {
                    Dispatch::Finished(output) => return Ok(output),
                    Dispatch::Locked(lock) => {
                        local_leaf.insert(self.open_leaf(lock, connectivity)?)
                    }
                }
            }
        };
        let session = Session::new(&local.leaf, &self.location.tree_root);
        let result = run_operation(operation, &session, &self.context);
        if let Err(error) = &result
            && connectivity == Connectivity::Offline
            && find_missing_tree_manifest(error, &session, &self.context)?.is_some()
        {
            drop(session);
            drop(local_leaf);
            return self.run_with_connectivity(operation, Connectivity::Client);
        }
        result
    }

    fn open_leaf(&self, lock: LeafLock, connectivity: Connectivity) -> ApiResult<LocalLeaf> {
        self.location.refuse_private_view()?;
        Ok(LocalLeaf {
            leaf: match connectivity {
                Connectivity::Offline => Leaf::open_offline(&lock, &self.context)?,
                _ => Leaf::open(&lock, connectivity, &self.context)?,
            },
            _lock: lock,
            spool: SpoolGuard::new(&self.location.leaf_directory),
        })
    }
}
