//! The daemon's protocol over two FIFOs, for a client whose sandbox denies `connect`.
//!
//! 1. The client locks a file and reads it, which signals the daemon. Neither needs a writable mount.
//! 2. The daemon creates a pair of FIFOs. The client opens both, and writes a space.
//! 3. The daemon deletes their names and answers with a space. The client releases the lock.
//!
//! Each lock file, with its pair, is a slot. The daemon adds one when all are locked, so a paused client delays no other.
//!
//! A FIFO has a name only for a moment. A lasting one would block `grep -R` in the working tree forever.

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
const MAX_SLOT_COUNT: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_micros(200);
/// JSON ignores it, so that of a client that was killed before its turn does no harm.
const GREETING: [u8; 1] = *b" ";
const PIPE_MODE: u32 = 0o600;

/// The first slot has the plain names, which are the only ones that 0.5.0 knows.
fn locate_slot_file(directory: &Path, slot_index: usize, name: &str) -> PathBuf {
    match slot_index {
        0 => directory.join(name),
        _ => directory.join(format!("{slot_index}-{name}")),
    }
}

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
    slots: Vec<Slot>,
}

struct Slot {
    client_lock: File,
    request_path: PathBuf,
    reply_path: PathBuf,
    /// The daemon's end of the pair that has names. It becomes readable when the client has opened both.
    requests: Option<File>,
}

impl PipeListener {
    /// The caller must call [`Self::update_pairs`] after each [`weir_os::lease::LEASE_BREAK_SIGNAL`], and periodically.
    pub(super) fn create(leaf_directory: &Path) -> io::Result<Self> {
        let directory = leaf_directory.join(PIPE_DIRECTORY);
        allow_absence(fs::remove_dir_all(&directory))?;
        fs::create_dir(&directory)?;
        let slots = vec![Slot::create(&directory, 0)?];
        let locked_directory = File::open(&directory)?;
        locked_directory.lock()?;
        if let Err(error) = request_signal_on_read(locked_directory.as_fd()) {
            tracing::info!(%error, "clients that cannot use the socket wait for a heartbeat");
        }
        Ok(Self {
            _locked_directory: locked_directory,
            directory,
            slots,
        })
    }

    /// Serves the clients that have locked a slot, and keeps one slot free.
    pub(super) fn update_pairs(&mut self) -> io::Result<()> {
        self.slots.iter_mut().try_for_each(Slot::update_pair)?;
        if self.slots.len() < MAX_SLOT_COUNT && self.iterate_requests().count() == self.slots.len()
        {
            self.slots
                .push(Slot::create(&self.directory, self.slots.len())?);
        }
        Ok(())
    }

    /// Iterates over the FIFOs to poll. Each becomes readable when its client has opened its pair.
    pub(super) fn iterate_requests(&self) -> impl Iterator<Item = &File> {
        self.slots.iter().filter_map(|slot| slot.requests.as_ref())
    }

    /// Returns a socket that is relayed to the client of the FIFO `request_index` of [`Self::iterate_requests`].
    pub(super) fn accept(&mut self, request_index: usize) -> io::Result<UnixStream> {
        let mut slots = self.slots.iter_mut().filter(|slot| slot.requests.is_some());
        slots
            .nth(request_index)
            .ok_or(ErrorKind::NotConnected)?
            .accept()
    }
}

impl Slot {
    fn create(directory: &Path, slot_index: usize) -> io::Result<Self> {
        let locate_file = |name| locate_slot_file(directory, slot_index, name);
        // A client must be able to read a byte as soon as the file has its name.
        let temporary_path = directory.join("new.lock");
        fs::write(&temporary_path, "\n")?;
        let client_lock = File::open(&temporary_path)?;
        fs::rename(temporary_path, locate_file(CLIENT_LOCK_FILE))?;
        Ok(Self {
            client_lock,
            request_path: locate_file(REQUEST_PIPE),
            reply_path: locate_file(REPLY_PIPE),
            requests: None,
        })
    }

    /// Creates a pair if a client waits for one, and deletes that of a client that has gone.
    fn update_pair(&mut self) -> io::Result<()> {
        match (is_locked_by_other(&self.client_lock)?, &self.requests) {
            (true, None) => {
                self.delete_names()?;
                for path in [&self.reply_path, &self.request_path] {
                    mknodat(CWD, path, FileType::Fifo, PIPE_MODE.into(), 0)?;
                }
                self.requests = Some(open_reader(&self.request_path)?);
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
        for path in [&self.request_path, &self.reply_path] {
            allow_absence(fs::remove_file(path))?;
        }
        Ok(())
    }

    fn accept(&mut self) -> io::Result<UnixStream> {
        let requests = self.requests.take().ok_or(ErrorKind::NotConnected)?;
        let replies = open_writer(&self.reply_path);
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

impl Drop for Slot {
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

/// Returns the index and the locked file of a slot. If all are locked, it signals the daemon, which adds one.
fn lock_free_slot(directory: &Path) -> io::Result<Option<(usize, File)>> {
    let open_lock = |index| File::open(locate_slot_file(directory, index, CLIENT_LOCK_FILE));
    let (mut slot_index, mut lock) = (0, open_lock(0)?);
    while let Err(error) = lock.try_lock() {
        if let TryLockError::Error(error) = error {
            return Err(error);
        }
        slot_index += 1;
        match allow_absence(open_lock(slot_index))? {
            Some(next_lock) => lock = next_lock,
            None => return lock.read_exact_at(&mut [0], 0).map(|()| None),
        }
    }
    Ok(Some((slot_index, lock)))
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
        let (slot_index, client_lock) = loop {
            match lock_free_slot(&directory)? {
                Some(slot) => break slot,
                None if start_time.elapsed() >= timeout => return Err(ErrorKind::WouldBlock.into()),
                None => std::thread::sleep(POLL_INTERVAL),
            }
        };
        let locate_file = |name| locate_slot_file(&directory, slot_index, name);
        client_lock.read_exact_at(&mut [0], 0)?;
        let requests = loop {
            match open_writer(&locate_file(REQUEST_PIPE)) {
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
            replies: open_reader(&locate_file(REPLY_PIPE))?,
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

    fn lock_first_slot(listener: &PipeListener) -> File {
        let lock = File::open(listener.directory.join(CLIENT_LOCK_FILE)).unwrap();
        lock.lock().unwrap();
        lock
    }

    /// Runs `test`, and fails if it blocks for 60 s.
    fn run_with_timeout(test: fn()) {
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            test();
            sender.send(())
        });
        receiver.recv_timeout(Duration::from_secs(60)).unwrap();
    }

    #[test]
    fn connection_beside_a_paused_client_times_out_if_the_daemon_is_paused_too() {
        run_with_timeout(|| {
            let directory = tempfile::tempdir().unwrap();
            let listener = PipeListener::create(directory.path()).unwrap();
            let _lock = lock_first_slot(&listener);
            let result = PipeStream::connect(directory.path(), Duration::from_millis(100));
            assert_eq!(result.err().unwrap().kind(), ErrorKind::WouldBlock);
        });
    }

    #[test]
    fn connection_beside_a_paused_client_succeeds() {
        run_with_timeout(|| {
            let directory = tempfile::tempdir().unwrap();
            let mut listener = PipeListener::create(directory.path()).unwrap();
            let _lock = lock_first_slot(&listener);
            let path = directory.path().to_owned();
            let client =
                std::thread::spawn(move || PipeStream::connect(&path, Duration::from_secs(60)));
            let mut daemon_end = loop {
                assert!(!client.is_finished());
                listener.update_pairs().unwrap();
                let pipes = listener.iterate_requests();
                let mut descriptors =
                    Vec::from_iter(pipes.map(|pipe| PollFd::new(pipe, PollFlags::IN)));
                let _ = poll(
                    &mut descriptors,
                    Timespec::try_from(POLL_INTERVAL).ok().as_ref(),
                );
                if let Some(index) = descriptors
                    .iter()
                    .position(|entry| !entry.revents().is_empty())
                {
                    break listener.accept(index).unwrap();
                }
            };
            let mut client_end = client.join().unwrap().unwrap();
            daemon_end.write_all(b"reply").unwrap();
            let mut reply = [0; 5];
            client_end.read_exact(&mut reply).unwrap();
            assert_eq!(&reply, b"reply");
        });
    }
}
