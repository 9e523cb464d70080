//! Runs a command's operations: in the leaf's daemon, or in this process if none is running.

use std::cell::RefCell;

use serde_json::value::to_raw_value;
use weir_lib::location::{LeafLock, Location};
use weir_lib::operations::{Access, Operation, OperationRecord, run_operation};
use weir_lib::{ApiResult, Context, ErrorCode, Leaf, Session};
use weir_node::Connectivity;

use crate::console::write_stdout;
use crate::daemon::client::{DaemonClient, Dispatch};
use crate::daemon::protocol::{Request, VERSION};
use crate::spool::SpoolGuard;

/// One command's access to a leaf. It keeps its connection, or the open leaf, between operations.
pub struct LeafClient<'a> {
    location: &'a Location,
    context: Context,
    daemon: RefCell<DaemonClient<'a>>,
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

    /// Releases the leaf and delivers the rest of the output. The same command line is a new command
    /// after that.
    pub fn acknowledge_outcome(self) -> ApiResult<()> {
        drop(self.local_leaf);
        write_stdout(&[])?;
        for (record, error_code) in self.finished_records.into_inner() {
            // The outcome is printed, so this cannot become the command's error.
            if let Err(error) = record.acknowledge_outcome(error_code) {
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
                let request = self.build_request(operation);
                let mut daemon = self.daemon.borrow_mut();
                match daemon.send_or_lock(&request, operation.list_input_paths())? {
                    Dispatch::Finished(output) => return Ok(output),
                    Dispatch::Locked(lock) => local_leaf.insert(LocalLeaf {
                        leaf: Leaf::open(&lock, connectivity, &self.context)?,
                        _lock: lock,
                        spool: SpoolGuard::new(&self.location.leaf_directory),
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
            keep_record: true,
            version: Some(VERSION.to_owned()),
        }
    }
}
