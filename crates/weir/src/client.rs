//! Runs a command's operations: in the leaf's daemon, or in this process if none is running.

use std::cell::RefCell;

use serde_json::value::to_raw_value;
use weir_lib::location::{LeafLock, Location};
use weir_lib::operations::{Access, Operation, RetryRecord, run_operation};
use weir_lib::{ApiResult, Context, ErrorCode, Leaf, Session};
use weir_node::Connectivity;

use crate::daemon::client::{DaemonClient, Dispatch};
use crate::daemon::protocol::{Request, VERSION};

/// One command's access to a leaf. It keeps its connection, or the open leaf, between operations.
pub struct LeafClient<'a> {
    location: &'a Location,
    context: Context,
    daemon: RefCell<DaemonClient<'a>>,
    local_leaf: RefCell<Option<LocalLeaf>>,
    /// The records of the operations that have returned their final outcome.
    finished_records: RefCell<Vec<RetryRecord>>,
}

/// A leaf that this process owns.
struct LocalLeaf {
    leaf: Leaf,
    _lock: LeafLock,
}

impl Drop for LocalLeaf {
    fn drop(&mut self) {
        self.leaf.close();
    }
}

impl<'a> LeafClient<'a> {
    /// Connects, or opens the leaf, on the first operation.
    pub fn new(location: &'a Location, context: &'a Context) -> ApiResult<Self> {
        let daemon = RefCell::new(DaemonClient::new(location, context));
        let mut context = context.clone();
        context.environment.tree_caller = weir_worktree::Caller::read(&location.tree_root)?;
        Ok(LeafClient {
            location,
            context,
            daemon,
            local_leaf: RefCell::default(),
            finished_records: RefCell::default(),
        })
    }

    /// Runs `operation` and returns its result.
    pub fn run<R: Operation>(&self, operation: &R) -> ApiResult<R::Output> {
        let result = self.dispatch_operation(operation);
        let is_final = result
            .as_ref()
            .err()
            .is_none_or(|error| error.code == ErrorCode::MergeConflict);
        if is_final && operation.keeps_retry_record() {
            let record = RetryRecord::locate(operation, &self.location.tree_root, &self.context);
            self.finished_records.borrow_mut().push(record);
        }
        result
    }

    /// Records that the outcome is printed, so that the same command line is a new command.
    pub fn acknowledge_outcome(self) {
        drop(self.local_leaf);
        for record in self.finished_records.into_inner() {
            record.remove();
        }
    }

    fn dispatch_operation<R: Operation>(&self, operation: &R) -> ApiResult<R::Output> {
        let connectivity = match operation.get_access() {
            Access::Query | Access::Local => Connectivity::Offline,
            Access::Network => Connectivity::Client,
        };
        let mut local_leaf = self.local_leaf.borrow_mut();
        if connectivity == Connectivity::Client {
            local_leaf.take_if(|local| local.leaf.connectivity != connectivity);
        }
        let local = match &*local_leaf {
            Some(local) => local,
            None => {
                let request = self.build_request(operation);
                let mut daemon = self.daemon.borrow_mut();
                match daemon.send_or_lock(&request, operation.list_input_paths())? {
                    Dispatch::Finished(output) => return Ok(output),
                    Dispatch::Locked(lock) => local_leaf.insert(LocalLeaf {
                        leaf: Leaf::open(&lock, connectivity, &self.context)?,
                        _lock: lock,
                    }),
                }
            }
        };
        let session = Session::new(&local.leaf, &self.location.tree_root);
        run_operation(operation, &session, &self.context)
    }

    fn build_request<R: Operation>(&self, operation: &R) -> Request {
        let environment = &self.context.environment;
        let has_timeout = self.context.explicit_timeout.is_some();
        Request {
            operation: R::NAME.to_owned(),
            parameters: Some(to_raw_value(operation).expect("requests serialize to JSON")),
            tree: Some(self.location.tree_root.clone().into()),
            directory: Some(environment.working_directory.clone().into()),
            author: Some(environment.author.clone()),
            token: environment.token.clone(),
            token_hash: None,
            timeout_seconds: has_timeout.then(|| self.context.get_timeout().as_secs_f64()),
            progress: environment.shows_progress,
            caller: Some(environment.tree_caller.clone()),
            version: Some(VERSION.to_owned()),
        }
    }
}
