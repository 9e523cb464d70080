//! The daemon's protocol over two FIFOs, for a client whose sandbox denies `connect`.
//!
//! 1. The client locks a file and reads it, which signals the daemon. Neither needs a writable mount.
//! 2. The daemon creates a pair of FIFOs. The client opens both, and writes a space.
//! 3. The daemon deletes their names and answers with a space. The client releases the lock.
//!
//! So a FIFO has a name only for a moment. A lasting one would block `grep -R` in the working tree forever.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{CWD, FileType, OFlags, fcntl_setfl, mknodat};
use rustix::io::{Errno, retry_on_intr};
use weir_os::files::allow_absence;
use weir_os::lease::request_signal_on_read;

/// In the leaf's directory. The daemon locks it for as long as it accepts clients.
const PIPE_DIRECTORY: &str = "daemon.pipes";
const CLIENT_LOCK_FILE: &str = "client.lock";
const REQUEST_PIPE: &str = "requests";
const REPLY_PIPE: &str = "replies";
const POLL_INTERVAL: Duration = Duration::from_micros(200);
/// JSON ignores it, so that of a client that was killed before its turn does no harm.
const GREETING: [u8; 1] = *b" ";
const PIPE_MODE: u32 = 0o600;

fn open_reader(path: &Path) -> io::Result<File> {
    File::options()
        .read(true)
        .custom_flags(libc::O_NONBLOCK | libc::O_NOFOLLOW)
        .open(path)
}

/// Fails with `ConnectionRefused` if the FIFO has no reader.
fn open_writer(path: &Path) -> io::Result<File> {
    match File::options()
        .write(true)
        .custom_flags(libc::O_NONBLOCK | libc::O_NOFOLLOW)
        .open(path)
    {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::NXIO) => {
            Err(ErrorKind::ConnectionRefused.into())
        }
        result => result,
    }
}

fn is_locked_by_other(file: &File) -> io::Result<bool> {
    match file.try_lock_shared() {
        Ok(()) => file.unlock().map(|()| false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Gives each waiting client a pair of FIFOs.
pub(super) struct PipeListener {
    directory: PathBuf,
    _locked_directory: File,
    client_lock: File,
    /// The daemon's end of the pair that has names. It becomes readable when the client has opened both.
    pub requests: Option<File>,
}

impl PipeListener {
    /// The caller must call [`Self::update_pair`] after each [`weir_os::lease::LEASE_BREAK_SIGNAL`], and periodically.
    pub(super) fn create(leaf_directory: &Path) -> io::Result<Self> {
        let directory = leaf_directory.join(PIPE_DIRECTORY);
        allow_absence(fs::remove_dir_all(&directory))?;
        fs::create_dir(&directory)?;
        fs::write(directory.join(CLIENT_LOCK_FILE), "\n")?;
        let locked_directory = File::open(&directory)?;
        locked_directory.lock()?;
        if let Err(error) = request_signal_on_read(locked_directory.as_fd()) {
            tracing::info!(%error, "clients that cannot use the socket wait for a heartbeat");
        }
        Ok(Self {
            client_lock: File::open(directory.join(CLIENT_LOCK_FILE))?,
            _locked_directory: locked_directory,
            directory,
            requests: None,
        })
    }

    /// Creates a pair if a client waits for one, and deletes that of a client that has gone.
    pub(super) fn update_pair(&mut self) -> io::Result<()> {
        match (is_locked_by_other(&self.client_lock)?, &self.requests) {
            (true, None) => {
                self.delete_names()?;
                for name in [REPLY_PIPE, REQUEST_PIPE] {
                    mknodat(
                        CWD,
                        self.directory.join(name),
                        FileType::Fifo,
                        PIPE_MODE.into(),
                        0,
                    )?;
                }
                self.requests = Some(open_reader(&self.directory.join(REQUEST_PIPE))?);
            }
            (false, Some(_)) => {
                self.requests = None;
                self.delete_names()?;
            }
            _ => {}
        }
        Ok(())
    }

    fn delete_names(&self) -> io::Result<()> {
        for name in [REQUEST_PIPE, REPLY_PIPE] {
            allow_absence(fs::remove_file(self.directory.join(name)))?;
        }
        Ok(())
    }

    /// Returns a socket that is relayed to the client of [`Self::requests`].
    pub(super) fn accept(&mut self) -> io::Result<UnixStream> {
        let requests = self.requests.take().ok_or(ErrorKind::NotConnected)?;
        let replies = open_writer(&self.directory.join(REPLY_PIPE));
        self.delete_names()?;
        let mut replies = replies?;
        for pipe in [&requests, &replies] {
            // A FIFO has no peer credentials, so only its mode keeps other users out.
            let metadata = pipe.metadata()?;
            if (metadata.mode(), metadata.uid())
                != (
                    libc::S_IFIFO | PIPE_MODE,
                    rustix::process::geteuid().as_raw(),
                )
            {
                return Err(io::Error::other(format!(
                    "a FIFO in {PIPE_DIRECTORY} has been changed or replaced"
                )));
            }
            fcntl_setfl(pipe, OFlags::empty())?;
        }
        replies.write_all(&GREETING)?;
        let (daemon_end, relay_end) = UnixStream::pair()?;
        let relay_end = Arc::new(relay_end);
        start_relay(relay_end.clone(), move |socket| {
            copy_stream(requests, socket)
        })?;
        start_relay(relay_end, move |socket| copy_stream(socket, replies))?;
        Ok(daemon_end)
    }
}

impl Drop for PipeListener {
    fn drop(&mut self) {
        // The next daemon deletes what remains.
        let _ = self.delete_names();
    }
}

/// Runs `copy` on a thread. Its end, with or without an error, ends the connection.
fn start_relay(
    socket: Arc<UnixStream>,
    copy: impl FnOnce(&UnixStream) -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let relay = move || {
        let _ = copy(&socket);
        socket.shutdown(Shutdown::Both)
    };
    std::thread::Builder::new()
        .name("pipe".into())
        .spawn(relay)
        .map(drop)
}

/// `io::copy` would use `splice`, which keeps a pipe locked, even for its reader, while it waits for the socket.
fn copy_stream(mut source: impl Read, mut destination: impl Write) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        match source.read(&mut buffer)? {
            0 => return Ok(()),
            length => destination.write_all(&buffer[..length])?,
        }
    }
}

/// A client's end of a pair. It uses no socket call. A timeout fails with `WouldBlock`, as on a socket.
pub(super) struct PipeStream {
    requests: File,
    replies: File,
    pub timeout: Duration,
}

impl PipeStream {
    /// Asks the daemon for a pair.
    pub(super) fn connect(leaf_directory: &Path, timeout: Duration) -> io::Result<Self> {
        let start_time = Instant::now();
        let directory = leaf_directory.join(PIPE_DIRECTORY);
        let daemon_lock = File::open(&directory)?;
        let client_lock = File::open(directory.join(CLIENT_LOCK_FILE))?;
        // The client that holds the lock may be paused.
        while let Err(error) = client_lock.try_lock() {
            if !matches!(error, TryLockError::WouldBlock) || start_time.elapsed() >= timeout {
                return Err(error.into());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        client_lock.read_exact_at(&mut [0], 0)?;
        let requests = loop {
            match open_writer(&directory.join(REQUEST_PIPE)) {
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::NotFound | ErrorKind::ConnectionRefused
                    ) && is_locked_by_other(&daemon_lock)? => {}
                result => break result?,
            }
            if start_time.elapsed() >= timeout {
                return Err(ErrorKind::WouldBlock.into());
            }
            std::thread::sleep(POLL_INTERVAL);
        };
        let mut stream = Self {
            replies: open_reader(&directory.join(REPLY_PIPE))?,
            requests,
            timeout,
        };
        stream.write_all(&GREETING)?;
        // If the daemon exits now, only `requests` reports it, since `replies` has never had a writer.
        stream.wait_until_ready(&mut [
            PollFd::new(&stream.replies, PollFlags::IN),
            PollFd::new(&stream.requests, PollFlags::empty()),
        ])?;
        stream.read_exact(&mut [0; GREETING.len()])?;
        Ok(stream)
    }

    /// Returns the user who created the FIFOs.
    pub(super) fn read_owner(&self) -> io::Result<u32> {
        Ok(self.requests.metadata()?.uid())
    }

    fn wait_until_ready(&self, descriptors: &mut [PollFd<'_>]) -> io::Result<()> {
        let timeout = Timespec::try_from(self.timeout).ok();
        match retry_on_intr(|| poll(descriptors, timeout.as_ref()))? {
            0 => Err(ErrorKind::WouldBlock.into()),
            _ => Ok(()),
        }
    }
}

impl Read for PipeStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.wait_until_ready(&mut [PollFd::new(&self.replies, PollFlags::IN)])?;
        self.replies.read(buffer)
    }
}

impl Write for PipeStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.wait_until_ready(&mut [PollFd::new(&self.requests, PollFlags::OUT)])?;
        self.requests.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Connects while another client holds the lock and makes no progress.
    fn connect_beside_paused_client() -> io::Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut listener = PipeListener::create(directory.path()).unwrap();
        let lock = File::open(listener.directory.join(CLIENT_LOCK_FILE)).unwrap();
        lock.lock().unwrap();
        listener.update_pair().unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        let path = directory.path().to_owned();
        std::thread::spawn(move || {
            sender.send(PipeStream::connect(&path, Duration::from_millis(100)).map(drop))
        });
        receiver.recv_timeout(Duration::from_secs(60)).unwrap()
    }

    #[test]
    fn connection_beside_a_paused_client_times_out() {
        assert_eq!(
            connect_beside_paused_client().unwrap_err().kind(),
            ErrorKind::WouldBlock
        );
    }

    #[test]
    #[should_panic(expected = "known issue: a paused client blocks the others")]
    fn connection_beside_a_paused_client_succeeds() {
        connect_beside_paused_client().expect("known issue: a paused client blocks the others");
    }
}
