//! A client of a daemon's socket API (docs/reference/socket-api.md).

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};

use crate::process::get_text;

/// A request that has had retryable errors for this long has failed.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// The daemon sends a heartbeat every second.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// The paths and kinds of an operation's merge conflicts.
pub(super) type Conflicts = Vec<(String, String)>;

pub(super) struct SocketClient {
    pub(super) root: PathBuf,
    socket_path: PathBuf,
    author: String,
    stream: Option<BufReader<UnixStream>>,
}

impl SocketClient {
    pub(super) fn new(leaf_root: &Path, root: PathBuf, author: String) -> Self {
        Self {
            root,
            socket_path: leaf_root.join(".weir/daemon.sock"),
            author,
            stream: None,
        }
    }

    /// Runs an operation that must not find a conflict.
    pub(super) fn run(&mut self, operation: &str, parameters: Value) -> Result<Value> {
        self.run_merge(operation, parameters)?
            .map_err(|conflicts| anyhow::anyhow!("{operation} found {conflicts:?}"))
    }

    /// Repeats an operation until it has a result or conflicts.
    pub(super) fn run_merge(
        &mut self,
        operation: &str,
        parameters: Value,
    ) -> Result<Result<Value, Conflicts>> {
        let request = json!({"operation": operation, "parameters": parameters, "tree": self.root, "author": self.author});
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let error = match self
                .exchange(&request)
                .with_context(|| format!("{operation} failed"))?
            {
                Ok(result) => return Ok(Ok(result)),
                Err(error) => error,
            };
            if error["code"] == "merge_conflict" {
                let mut conflicts = Vec::new();
                for conflict in error["conflicts"]
                    .as_array()
                    .context("the error lists no conflict")?
                {
                    conflicts.push((
                        get_text(conflict, "path")?.to_owned(),
                        get_text(conflict, "kind")?.to_owned(),
                    ));
                }
                return Ok(Err(conflicts));
            }
            ensure!(
                error["retryable"] == true && Instant::now() < deadline,
                "{operation} failed: {error}"
            );
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// Returns the result or the error of one request. After an I/O error, the next request connects again.
    fn exchange(&mut self, request: &Value) -> Result<Result<Value, Value>> {
        let mut stream = match self.stream.take() {
            Some(stream) => stream,
            None => {
                let stream = UnixStream::connect(&self.socket_path)?;
                stream.set_read_timeout(Some(SILENCE_TIMEOUT))?;
                BufReader::new(stream)
            }
        };
        stream
            .get_ref()
            .write_all(format!("{request}\n").as_bytes())?;
        let outcome = loop {
            let mut line = String::new();
            ensure!(
                stream.read_line(&mut line)? > 0,
                "the daemon closed the connection"
            );
            let mut reply: Value = serde_json::from_str(&line)?;
            if let Some(result) = reply.get_mut("result") {
                break Ok(result.take());
            } else if let Some(error) = reply.get_mut("error") {
                break Err(error.take());
            } else if let Some(callback) = reply.get("callback") {
                let content = self.answer_callback(callback)?;
                let header = format!("{}\n", json!({"byte_count": content.len()}));
                stream
                    .get_ref()
                    .write_all(&[header.as_bytes(), &content].concat())?;
            }
        };
        self.stream = Some(stream);
        Ok(outcome)
    }

    fn answer_callback(&self, callback: &Value) -> Result<Vec<u8>> {
        let path = Path::new(get_text(callback, "path")?);
        let is_own = path.parent() == Some(&self.root.join(".weir"));
        match get_text(callback, "action")? {
            "read_file" if is_own || path == "/proc/self/mountinfo" => Ok(fs::read(path)?),
            "create_file" if is_own => {
                fs::File::create_new(path)?;
                Ok(Vec::new())
            }
            _ => bail!("unexpected callback {callback}"),
        }
    }
}
