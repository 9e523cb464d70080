//! A client of the daemon's socket API, written from docs/reference/socket-api.md.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;

use rustix::net::{RecvFlags, recv};
use serde_json::{Value, json};

use super::{Agent, TEST_TIMEOUT, get_string};

/// One connection to a daemon.
pub struct SocketClient {
    stream: BufReader<UnixStream>,
    /// The output streams of all requests so far.
    pub output: Vec<u8>,
    /// The path in the last `record` reply.
    pub record_path: Option<String>,
}

impl SocketClient {
    /// Connects to the daemon of the leaf that `agent` has cloned.
    pub fn connect(agent: &Agent) -> Self {
        let stream = UnixStream::connect(agent.directory.join(".weir/daemon.sock")).unwrap();
        stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        SocketClient {
            stream: BufReader::new(stream),
            output: Vec::new(),
            record_path: None,
        }
    }

    /// Runs `operation` in `tree`, asserts success and returns the result.
    #[track_caller]
    pub fn run_operation(&mut self, tree: &Path, operation: &str, parameters: Value) -> Value {
        let request = json!({ "operation": operation, "tree": tree, "parameters": parameters });
        let mut reply = self.send_request(&request);
        assert!(reply["result"].is_object(), "{request}: {reply}");
        reply["result"].take()
    }

    /// Sends `request`, answers its access checks, and returns its last reply.
    pub fn send_request(&mut self, request: &Value) -> Value {
        self.send_bytes(format!("{request}\n").as_bytes());
        loop {
            let reply = self.read_reply();
            let Some(callback) = reply.get("callback") else {
                return reply;
            };
            self.answer_callback(callback);
        }
    }

    /// Sends `request`, answers its access checks, and returns once its result is the next unread line.
    pub fn send_request_and_leave_result_unread(&mut self, request: &Value) {
        self.send_bytes(format!("{request}\n").as_bytes());
        loop {
            let mut buffer = [0; 4096];
            let stream = self.stream.get_mut();
            let (byte_count, _) = recv(&*stream, &mut buffer, RecvFlags::PEEK).unwrap();
            let line_length = buffer[..byte_count].iter().position(|&byte| byte == b'\n');
            let line = &mut buffer[..=line_length.unwrap()];
            let reply: Value = serde_json::from_slice(line).unwrap();
            assert!(reply.get("error").is_none(), "{reply}");
            if reply.get("result").is_some() {
                return;
            }
            stream.read_exact(line).unwrap();
            if let Some(callback) = reply.get("callback") {
                self.answer_callback(callback);
            }
        }
    }

    fn answer_callback(&mut self, callback: &Value) {
        let path = get_string(callback, "path");
        let mut content = Vec::new();
        match get_string(callback, "action").as_str() {
            "read_file" => content = fs::read(path).unwrap(),
            "create_file" => fs::write(path, "").unwrap(),
            "create_directory" => fs::create_dir(path).unwrap(),
            action => panic!("unexpected callback {action}"),
        }
        self.send_bytes(format!("{}\n", json!({ "byte_count": content.len() })).as_bytes());
        self.send_bytes(&content);
    }

    /// Writes `bytes` as they are.
    pub fn send_bytes(&mut self, bytes: &[u8]) {
        self.stream.get_mut().write_all(bytes).unwrap();
    }

    /// Returns the next reply that needs an answer or ends a request.
    pub fn read_reply(&mut self) -> Value {
        loop {
            let mut line = String::new();
            self.stream.read_line(&mut line).unwrap();
            let reply: Value = serde_json::from_str(&line).unwrap();
            if let Some(path) = reply["record"].as_str() {
                self.record_path = Some(path.to_owned());
            }
            if let Some(byte_count) = reply["output"]["byte_count"].as_u64() {
                let mut payload = self.stream.by_ref().take(byte_count);
                payload.read_to_end(&mut self.output).unwrap();
            }
            if ["callback", "result", "error", "closed"]
                .iter()
                .any(|key| reply.get(key).is_some())
            {
                return reply;
            }
        }
    }
}
