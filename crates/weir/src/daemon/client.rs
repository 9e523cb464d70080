//! The client's end of a connection to the daemon. It needs no runtime, TLS or store.

use std::fs::File;
use std::io::{self, BufReader, Write};
use std::time::{Duration, Instant};

use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::value::to_raw_value;
use weir_format::Id;
use weir_lib::location::{LeafLock, Location, is_trusted_user};
use weir_lib::operations::{Operation, OperationRecord};
use weir_lib::{ApiError, ApiResult, Context, ErrorCode, LocalPath, PathContext};
use weir_sync::Release;

use super::callbacks::CallbackHandler;
use super::peer::PeerCredentials;
use super::protocol::{
    CallbackResult, DaemonStatus, HEARTBEAT_INTERVAL, MAX_PAYLOAD_BYTES, Reply, Request,
    STATUS_OPERATION, STOP_OPERATION, VERSION, encode_message, hash_token, read_message,
    read_payload,
};
use super::sandbox_client::{ACKNOWLEDGE_OPERATION, Acknowledgement};
use super::transport::{Transport, connect_to_daemon, is_denied};
use super::upgrade::{is_leaf_reserved, replace_daemon, try_reserve_leaf};

/// The least silence after which a daemon counts as paused, however small `--timeout` is.
const MIN_SILENCE_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(4);
const MIN_LOCK_RETRY_INTERVAL: Duration = Duration::from_micros(500);
const MAX_LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// How a daemon of 0.5.0, and one of a later release, begins its refusal of a request's fields or version.
const REFUSAL_PREFIXES: [&str; 3] = [
    "malformed message on the daemon's socket",
    "the daemon (version ",
    "the daemon runs weir ",
];

const HOST_HINT: &str =
    "the host must run `weir daemon start` in the leaf; then run the same command again";

/// Who runs a request.
pub(crate) enum Dispatch<T> {
    /// The daemon ran it.
    Finished(T),
    /// No daemon is running, and this process now owns the leaf.
    Locked(LeafLock),
}

/// Sends requests to a leaf's daemon, over one connection for as long as that lasts.
pub(crate) struct DaemonClient {
    location: Location,
    context: Context,
    connection: Option<BufReader<Box<dyn Transport>>>,
    daemon: Option<PeerCredentials>,
    /// Whether this process is to be the daemon, so that it stops an older one itself.
    is_new_daemon: bool,
    /// Whether this client takes the leaf's lock before other commands. Polling is not fair, so a stream of commands
    /// could otherwise keep `daemon start` or `daemon stop` from finishing.
    has_priority: bool,
    reservation: Option<File>,
}

/// The outcome of one attempt to send a request.
enum Delivery<T> {
    Finished(T),
    /// No daemon has started the request.
    NotStarted,
    /// The daemon has refused the request, because it runs this earlier release.
    Outdated(Release),
    /// This process may not connect to sockets, so a daemon may or may not be running.
    Denied(io::Error),
}

/// What the client has learned about its request, for the error if the connection fails.
#[derive(Default)]
struct RequestState {
    is_started: bool,
    committed_id: Option<Id>,
}

impl DaemonClient {
    /// Connects on the first request.
    pub(crate) fn new(location: &Location, context: &Context) -> Self {
        DaemonClient {
            location: location.clone(),
            context: context.clone(),
            connection: None,
            daemon: None,
            is_new_daemon: false,
            has_priority: false,
            reservation: None,
        }
    }

    /// Returns the client of a process that is to be the daemon.
    pub(super) fn for_new_daemon(self) -> Self {
        DaemonClient {
            is_new_daemon: true,
            ..self.with_priority()
        }
    }

    /// Returns a client that, once it finds no daemon, keeps other commands from the leaf's lock until it is dropped.
    pub(super) fn with_priority(self) -> Self {
        DaemonClient {
            has_priority: !self.location.is_sandboxed,
            ..self
        }
    }

    /// Tries to keep other commands from the leaf's lock, if this client has priority.
    pub(super) fn reserve_leaf(&mut self) {
        if self.has_priority && self.reservation.is_none() {
            self.reservation = try_reserve_leaf(&self.location);
        }
    }

    /// Sends `operation` for the context's caller, as [`DaemonClient::send_or_lock`] does.
    pub(crate) fn run_or_lock<R: Operation>(
        &mut self,
        operation: &R,
        input_paths: &[LocalPath],
    ) -> ApiResult<Dispatch<R::Output>> {
        let request = Request {
            parameters: Some(to_raw_value(operation).expect("requests serialize to JSON")),
            ..self.build_request(R::NAME)
        };
        self.send_or_lock(&request, input_paths)
    }

    /// Sends `operation`, and fails if there is no daemon.
    pub(crate) fn run_in_daemon<R: Operation>(
        &mut self,
        operation: &R,
        input_paths: &[LocalPath],
    ) -> ApiResult<R::Output> {
        match self.run_or_lock(operation, input_paths)? {
            Dispatch::Finished(output) => Ok(output),
            Dispatch::Locked(_) => Err(ApiError::new(
                ErrorCode::Unavailable,
                "the daemon has stopped",
            )
            .with_hint("run the command again")),
        }
    }

    /// Runs `request` in the daemon, or takes the leaf's lock if there is no daemon. A daemon of an
    /// earlier release is replaced first.
    ///
    /// It polls instead of blocking on the lock, because the holder may be a daemon that is about
    /// to listen.
    pub(crate) fn send_or_lock<T: DeserializeOwned>(
        &mut self,
        request: &Request,
        input_paths: &[LocalPath],
    ) -> ApiResult<Dispatch<T>> {
        let deadline = Instant::now() + self.context.get_timeout();
        let mut retry_interval = MIN_LOCK_RETRY_INTERVAL;
        loop {
            let delivery = self.send_checked_request(request, input_paths)?;
            match delivery {
                Delivery::Finished(output) => return Ok(Dispatch::Finished(output)),
                Delivery::Outdated(release) => self.replace_outdated_daemon(release)?,
                Delivery::NotStarted => self.reserve_leaf(),
                Delivery::Denied(_) => {}
            }
            if !self.location.is_sandboxed
                && (self.is_new_daemon
                    || self.reservation.is_some()
                    || !is_leaf_reserved(&self.location))
                && let Some(lock) = LeafLock::try_acquire(&self.location.leaf_directory)?
            {
                return Ok(Dispatch::Locked(lock));
            }
            let is_overdue = Instant::now() >= deadline;
            if let Delivery::Denied(error) = delivery
                && self.location.get_socket_path().exists()
            {
                return Err(self.build_denied_error(error));
            }
            // The first attempt may have reached a daemon that has ended since.
            if is_overdue && retry_interval > MIN_LOCK_RETRY_INTERVAL {
                if self.location.is_sandboxed {
                    return Err(ApiError::new(
                        ErrorCode::Unavailable,
                        "the daemon of this tree's leaf is not running",
                    )
                    .with_hint(HOST_HINT));
                }
                let directory = self.location.leaf_directory.display();
                let message = format!("another command is still using {directory}");
                return Err(ApiError::new(ErrorCode::Timeout, message).with_hint(
                    "run the command again; with `weir daemon start`, commands run concurrently",
                ));
            }
            std::thread::sleep(retry_interval);
            retry_interval = MAX_LOCK_RETRY_INTERVAL.min(retry_interval * 2);
        }
    }

    /// Has the daemon do [`OperationRecord::acknowledge_outcome`], since a sandbox cannot write the record.
    pub(crate) fn acknowledge_outcome(
        &mut self,
        record: &OperationRecord,
        error_code: Option<ErrorCode>,
    ) -> ApiResult<()> {
        let name = record.get_path().file_name().unwrap_or_default();
        let parameters = Acknowledgement {
            record: name.to_string_lossy().into_owned(),
            error_code,
        };
        let request = Request {
            operation: ACKNOWLEDGE_OPERATION.to_owned(),
            parameters: Some(to_raw_value(&parameters).expect("requests serialize to JSON")),
            ..Request::default()
        };
        self.send_or_lock::<IgnoredAny>(&request, &[]).map(drop)
    }

    /// Returns a request of the context's caller, without parameters.
    pub(crate) fn build_request(&self, operation: &str) -> Request {
        let environment = &self.context.environment;
        let has_timeout = self.context.explicit_timeout.is_some();
        Request {
            operation: operation.to_owned(),
            parameters: None,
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

    /// As [`Self::send_request`], and finds out whether a refusal is that of an earlier release. Such a daemon checks
    /// a request's fields and version before it has any effect.
    fn send_checked_request<T: DeserializeOwned>(
        &mut self,
        request: &Request,
        input_paths: &[LocalPath],
    ) -> ApiResult<Delivery<T>> {
        let refusal = match self.send_request(request, input_paths) {
            Err(error) if self.connection.is_some() && precedes_effects(&error) => error,
            result => return result,
        };
        let query = Request {
            operation: STATUS_OPERATION.to_owned(),
            ..Request::default()
        };
        match self.send_request::<DaemonStatus>(&query, &[]) {
            Ok(Delivery::Finished(status)) => match status.version.parse() {
                Ok(release) if release < Release::CURRENT && !self.location.is_sandboxed => {
                    Ok(Delivery::Outdated(release))
                }
                _ => Err(refusal),
            },
            // The daemon is stopping, as it does when another command replaces it.
            Ok(Delivery::NotStarted) => Ok(Delivery::NotStarted),
            _ => Err(refusal),
        }
    }

    fn replace_outdated_daemon(&mut self, release: Release) -> ApiResult<()> {
        if !self.is_new_daemon {
            self.connection = None;
            // `replace_daemon` takes the same lock.
            self.reservation = None;
            let daemon = self.daemon.expect("a daemon has answered");
            return replace_daemon(&self.location, &self.context, daemon, release);
        }
        // It goes on the connection that gave `release`, so it cannot stop a daemon that has replaced that one.
        let request = Request {
            operation: STOP_OPERATION.to_owned(),
            ..Request::default()
        };
        let result = self.send_request::<IgnoredAny>(&request, &[]);
        self.connection = None;
        match result {
            // A stopping daemon of 0.6.0 exits without a reply if it reads another client's request.
            Err(error) if error.code == ErrorCode::Unavailable => Ok(()),
            result => result.map(drop),
        }
    }

    fn send_request<T: DeserializeOwned>(
        &mut self,
        request: &Request,
        input_paths: &[LocalPath],
    ) -> ApiResult<Delivery<T>> {
        let socket_path = self.location.get_socket_path();
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => match connect_to_daemon(&self.location, self.get_silence_timeout()) {
                Ok((stream, daemon)) => {
                    self.daemon = Some(daemon);
                    BufReader::new(stream)
                }
                Err(error) if is_daemon_absent(&error) => return Ok(Delivery::NotStarted),
                Err(error) if is_denied(&error) => return Ok(Delivery::Denied(error)),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    return Err(self.describe_failure(error));
                }
                Err(error) => return Err(error).with_path(&socket_path),
            },
        };
        let mut state = RequestState::default();
        let callbacks = CallbackHandler::new(&self.context, &self.location.tree_root, input_paths);
        let error = match self.exchange_messages(&mut connection, request, callbacks, &mut state) {
            Ok(None) => return Ok(Delivery::NotStarted),
            Ok(Some(result)) => {
                self.connection = Some(connection);
                return result.map(Delivery::Finished);
            }
            Err(error) if is_daemon_absent(&error) && !state.is_started => {
                return Ok(Delivery::NotStarted);
            }
            Err(error) => self.describe_failure(error),
        };
        Err(match state.committed_id {
            Some(id) => error.with_detail("id", id),
            None => error,
        })
    }

    /// Returns the request's outcome, or `None` if the daemon is stopping and has not started it.
    fn exchange_messages<T: DeserializeOwned>(
        &self,
        connection: &mut BufReader<Box<dyn Transport>>,
        request: &Request,
        mut callbacks: CallbackHandler,
        state: &mut RequestState,
    ) -> io::Result<Option<ApiResult<T>>> {
        connection
            .get_mut()
            .set_timeout(self.get_silence_timeout())?;
        match connection
            .get_mut()
            .write_all(&self.encode_request(request))
        {
            // The daemon may have sent its reason before it closed the connection.
            Err(error) if is_daemon_absent(&error) => {}
            result => result?,
        }
        let caller = self.context.get_caller();
        loop {
            match read_message(connection, usize::MAX)? {
                Reply::Heartbeat {} => state.is_started = true,
                Reply::Notice(message) => caller.report_notice(&message),
                Reply::Progress(update) => caller.report_progress(update.as_ref()),
                Reply::Output { byte_count } => caller.write_output(&read_payload(
                    connection,
                    byte_count,
                    MAX_PAYLOAD_BYTES,
                )?)?,
                Reply::Committed(id) => state.committed_id = Some(id),
                // The client locates the record itself, and deletes no path that a daemon names.
                Reply::Record(_) => {}
                Reply::Callback(callback) => {
                    let (payload, error) = match callbacks.run_callback(&callback) {
                        Ok(payload) => (payload, None),
                        Err(error) => (Vec::new(), Some(error)),
                    };
                    let byte_count = payload.len();
                    let answer = encode_message(&CallbackResult { byte_count, error }, &payload);
                    connection.get_mut().write_all(&answer)?;
                }
                Reply::Result(output) => return Ok(Some(Ok(output))),
                Reply::Error(error) => return Ok(Some(Err(error))),
                Reply::Closed {} => return Ok(None),
            }
        }
    }

    fn get_silence_timeout(&self) -> Duration {
        self.context.get_timeout().max(MIN_SILENCE_TIMEOUT)
    }

    /// Keeps the token from a daemon of another user.
    fn encode_request(&self, request: &Request) -> Vec<u8> {
        let mut request = request.clone();
        // The wait for a daemon has used a part of `--timeout`.
        if let Some(seconds) = &mut request.timeout_seconds {
            *seconds = self.context.get_timeout().as_secs_f64();
        }
        if !self
            .daemon
            .is_some_and(|daemon| is_trusted_user(daemon.uid))
        {
            request.token_hash = request.token.take().as_deref().map(hash_token);
        }
        encode_message(&request, &[])
    }

    fn describe_failure(&self, error: io::Error) -> ApiError {
        if self.location.is_sandboxed
            && (is_daemon_absent(&error) || error.kind() == io::ErrorKind::WouldBlock)
        {
            let message = "the daemon has exited, does not respond, or has ended this command because it stalled a reclone";
            ApiError::new(ErrorCode::Unavailable, message).with_hint(HOST_HINT)
        } else if is_daemon_absent(&error) {
            let message = "the daemon exited while it was running the command, or ended it because it stalled a reclone";
            ApiError::new(ErrorCode::Unavailable, message)
                .with_hint("run `weir daemon start`, then the same command again")
        } else if error.kind() == io::ErrorKind::WouldBlock {
            let message = "the daemon does not respond; it may be paused";
            ApiError::new(ErrorCode::Timeout, message).with_hint(format!(
                "run the command again; if that fails too, kill the process in {} and run \
                 `weir daemon start`",
                self.location.get_pid_path().display()
            ))
        } else {
            error.into()
        }
    }

    fn build_denied_error(&self, error: io::Error) -> ApiError {
        let socket_path = self.location.get_socket_path();
        let message = format!("cannot connect to {}: {error}", socket_path.display());
        if self.location.is_sandboxed {
            return ApiError::new(ErrorCode::Forbidden, message).with_hint("run as the tree's owner, which `worktree add --owner` sets, and allow Unix sockets");
        }
        ApiError::new(ErrorCode::Forbidden, message).with_hint(
            "let the sandbox connect to that socket or write its directory, or run `weir daemon stop` outside it",
        )
    }
}

/// Whether `error` is a daemon's refusal of a request's fields or version, so that the request may be sent again.
fn precedes_effects(error: &ApiError) -> bool {
    matches!(error.code, ErrorCode::Incompatible | ErrorCode::Usage)
        && REFUSAL_PREFIXES
            .iter()
            .any(|prefix| error.message.starts_with(prefix))
}

fn is_daemon_absent(error: &io::Error) -> bool {
    use io::ErrorKind::*;
    matches!(
        error.kind(),
        NotFound | ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof
    )
}
