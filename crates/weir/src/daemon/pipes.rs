//! The daemon's protocol over two FIFOs, for a client whose sandbox denies `connect`.
//!
//! A client opens both FIFOs and writes a space. The daemon replaces them with a new pair for the next client, and
//! answers with a space. Clients hold a lock until then, so each pair has one.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{CWD, FileType, OFlags, fcntl_setfl, mknodat};
use rustix::io::{Errno, retry_on_intr};
use weir_lib::location::Location;
use weir_os::files::allow_absence;

const REQUEST_PIPE: &str = "daemon.requests";
const REPLY_PIPE: &str = "daemon.replies";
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

/// The pair of FIFOs that the next client takes.
pub(super) struct PipeListener {
    directory: PathBuf,
    /// Becomes readable when a client has arrived.
    pub requests: File,
}

impl PipeListener {
    /// Creates a new pair in the leaf's `directory`.
    pub(super) fn create(directory: &Path) -> io::Result<Self> {
        let temporary_path = directory.join("daemon.new-pipe");
        let create_pipe = || -> io::Result<()> {
            allow_absence(fs::remove_file(&temporary_path))?;
            Ok(mknodat(
                CWD,
                &temporary_path,
                FileType::Fifo,
                PIPE_MODE.into(),
                0,
            )?)
        };
        create_pipe()?;
        fs::rename(&temporary_path, directory.join(REPLY_PIPE))?;
        create_pipe()?;
        let requests = open_reader(&temporary_path)?;
        fs::rename(&temporary_path, directory.join(REQUEST_PIPE))?;
        Ok(Self {
            directory: directory.to_owned(),
            requests,
        })
    }

    /// Returns a socket that is relayed to the waiting client, and puts the next listener, if any, in `slot`.
    pub(super) fn accept(self, slot: &mut Option<Self>) -> io::Result<UnixStream> {
        let replies = open_writer(&self.directory.join(REPLY_PIPE));
        *slot = Some(Self::create(&self.directory)?);
        let (requests, mut replies) = (self.requests, replies?);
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
                    "{REQUEST_PIPE} or {REPLY_PIPE} has been changed or replaced"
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

    /// Deletes the pair, so that no further client waits for it.
    pub(super) fn delete(self) {
        for name in [REQUEST_PIPE, REPLY_PIPE] {
            let _ = fs::remove_file(self.directory.join(name));
        }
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
    /// Takes the daemon's next pair.
    pub(super) fn connect(location: &Location, timeout: Duration) -> io::Result<Self> {
        let lock = File::open(location.get_pid_path())?;
        lock.lock()?;
        let mut stream = Self {
            replies: open_reader(&location.leaf_directory.join(REPLY_PIPE))?,
            requests: open_writer(&location.leaf_directory.join(REQUEST_PIPE))?,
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
