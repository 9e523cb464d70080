//! The messages between the server of a mount and the process that owns the leaf.
//!
//! A server outlives upgrades of the daemon, so a later release may add variants at the end of these enums, and must
//! change nothing else.

use std::collections::BTreeSet;
use std::io::{self, BufReader, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_format::{FileState, Id, Mode, Reference};

/// A server of 0.5.0 has version 0, and closes the connection at a request of a later one.
pub(super) const PROTOCOL_VERSION: u32 = 2;
/// The answer to [`ControlRequest::ListFiles`] after a failed writeback. The server has written a report, which a tree
/// reads when it connects again.
pub(super) const STORES_LOST: rustix::io::Errno = rustix::io::Errno::REMOTEIO;
pub(super) const MAX_SMALL_BLOB_BYTES: u64 = 128 << 10;
const READ_BUFFER_BYTES: usize = 64 << 10;

/// Identifies the last update or commit that a mount has applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Marker {
    #[default]
    None,
    Update(u32),
    Commit(Id),
}

/// A request to the server. One that changes files is durable when it is answered.
#[derive(Serialize, Deserialize)]
pub(super) enum ControlRequest {
    /// Makes everything so far durable, and is answered with the [`Marker`].
    SyncMarker,
    /// Is answered with the [`Listing`] of `paths` and of those that have changed since the last such request.
    /// It does not enter the directories among `opaque_paths`.
    ListFiles {
        paths: Vec<Bytes>,
        opaque_paths: BTreeSet<Bytes>,
    },
    /// Is answered with the first path that is not as expected, if there is one. Nothing has changed then.
    Update(UpdateRequest),
    /// Serves each of these edited files from the store, if it has that content. Is answered with the other paths.
    ReleaseEdits(Marker, Vec<(Bytes, FileState)>),
    Unmount,
    /// Is answered with the server's [`PROTOCOL_VERSION`]. This and the requests below need version 1.
    GetVersion,
    /// As `Update`, for a command that began at this [`read_monotonic_time`]. A file that was opened for writing since
    /// then, and still is, is not as expected.
    UpdateSince(u64, UpdateRequest),
    /// Is answered with the [`StoredStat`] of each of these paths that is a stored file.
    ReadStats(Vec<Bytes>),
    /// Gives an empty tree the files of this manifest, from the leaf's base. The request has no changes. Is answered
    /// with the count of the files.
    Populate(Id, UpdateRequest),
    /// Is answered with the paths of the directories below the root that have a `.weir`.
    ListNestedTrees,
    /// As `Unmount`, for a tree that is deleted. The server lets the kernel free its caches only afterwards.
    Discard,
    /// Is answered with the contents of the stored files that no [`Listing`] has: those that are open and have no name, and
    /// those in a nested `.git` or `.weir`. This and the requests below need version 2.
    ListUnlistedContents,
    /// Gives the `WEIR_TOKEN` of the running daemon, for the next one that the server starts.
    SetLeafToken(Option<String>),
    /// Says that the file system with this device is about to be mounted again at this path. Is answered with whether that
    /// is the server's. The server then closes every connection, since its client has descriptors in the detached mount.
    SetRoot((u32, u32), Bytes),
}

/// The state, inode number, size and attributes of a stored file.
pub(super) type StoredStat = (FileState, u64, u64, Attributes);

/// Those of a node without a backing file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Attributes {
    pub permissions: u16,
    pub user_id: u32,
    pub group_id: u32,
    /// In nanoseconds since the Unix epoch.
    pub modified: i64,
    pub changed: i64,
}

/// Returns nanoseconds on a clock that all processes share.
pub(crate) fn read_monotonic_time() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

#[derive(Serialize, Deserialize)]
pub(super) struct Listing {
    /// None is below another.
    pub roots: Vec<Bytes>,
    /// Every file and every empty, `.git` or `.weir` directory at and below `roots`. Only a stored file has a state.
    pub files: Vec<(Bytes, Option<FileState>)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct UpdateRequest {
    pub marker: Marker,
    pub umask: u32,
    /// The inode number of a directory that stays when it becomes empty.
    pub kept_directory: Option<u64>,
    /// Whether a path that is not as expected is left alone, instead of failing the update.
    pub skips_conflicts: bool,
    pub changes: Vec<FileChange>,
    /// The files to delete that are absent already. Their empty directories are removed too.
    pub absent_paths: Vec<Bytes>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct FileChange {
    pub path: Bytes,
    pub expected: ExpectedFile,
    pub new: Option<NewFile>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum ExpectedFile {
    Absent,
    File(FileState),
    /// A FIFO or a socket.
    Special,
}

#[derive(Serialize, Deserialize)]
pub(super) enum NewFile {
    Stored(FileState),
    /// Content that the store lacks.
    Inline(Mode, Bytes),
}

/// The answer to a [`ControlRequest`], or the `errno` of its failure.
pub(super) type ControlReply<T> = Result<T, i32>;

/// A request to the process that owns the leaf.
#[derive(Serialize, Deserialize)]
pub(super) enum ContentRequest {
    /// Is answered with the length of each of these blobs.
    Lengths(Vec<Id>),
    /// Is answered with the hash-checked bytes of a blob or a chunk list.
    Artifact(Reference),
    /// Is answered with the length of each of these blobs, and with its bytes if it is small and intact. Only a server
    /// of 0.5.0 sends it.
    SmallBlobs(Vec<Id>),
    /// Is answered with the descriptors of the [objects](super::objects). A process without any closes the connection.
    OpenObjects,
    /// As `Lengths`, and makes an object of the first blob and of each small one, if they are intact.
    DecodeBlobs(Vec<Id>),
    /// Is answered with the descriptors of a [base](super::base_file) near this manifest and of its copy, and then with
    /// a [`BaseOffer`]. After a failure the connection is closed.
    Base(Id),
}

#[derive(Serialize, Deserialize)]
pub(super) struct BaseOffer {
    pub checksum: u64,
    /// That of the manifest.
    pub file_count: usize,
    /// From the base to the manifest.
    pub changes: Vec<FileChange>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ContentError {
    pub message: String,
    /// Whether the leaf fetches the content again.
    pub is_being_repaired: bool,
}

/// Carries messages, each after its length.
pub(super) struct Channel(BufReader<UnixStream>);

impl Channel {
    pub(super) fn new(stream: UnixStream) -> Self {
        Self(BufReader::with_capacity(READ_BUFFER_BYTES, stream))
    }

    pub(super) fn stream(&self) -> &UnixStream {
        self.0.get_ref()
    }

    /// Whether the peer has closed the connection. No message may be expected.
    pub(super) fn is_closed(&self) -> bool {
        let mut descriptors = [PollFd::new(self.stream(), PollFlags::IN)];
        poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
    }

    pub(super) fn send_message(&self, message: &impl Serialize) -> io::Result<()> {
        let body = postcard::to_vec(message).map_err(io::Error::other)?;
        let length = (body.len() as u64).to_le_bytes();
        self.stream().write_all(&[&length, &*body].concat())
    }

    pub(super) fn send_descriptors(&self, descriptors: &[BorrowedFd<'_>; 2]) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(descriptors));
        let data = [IoSlice::new(&[0])];
        sendmsg(self.stream(), &data, &mut control, SendFlags::NOSIGNAL)?;
        Ok(())
    }

    pub(super) fn receive_descriptors(&self) -> io::Result<[OwnedFd; 2]> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let mut byte = [0];
        let data = &mut [IoSliceMut::new(&mut byte)];
        recvmsg(self.stream(), data, &mut control, RecvFlags::CMSG_CLOEXEC)?;
        let descriptors = match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(descriptors)) => Vec::from_iter(descriptors),
            _ => Vec::new(),
        };
        Ok(descriptors
            .try_into()
            .map_err(|_| io::ErrorKind::Unsupported)?)
    }

    pub(super) fn receive_message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        self.receive_limited_message(u64::MAX)
    }

    /// Fails with `FileTooLarge`, and leaves the message unread, if it has more than `max_bytes`.
    pub(super) fn receive_limited_message<T: DeserializeOwned>(
        &mut self,
        max_bytes: u64,
    ) -> io::Result<T> {
        let mut length = [0; 8];
        self.0.read_exact(&mut length)?;
        let length = u64::from_le_bytes(length);
        if length > max_bytes {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let mut body = Vec::with_capacity(length.min(READ_BUFFER_BYTES as u64) as usize);
        (&mut self.0).take(length).read_to_end(&mut body)?;
        postcard::from_bytes(&body).map_err(io::Error::other)
    }
}
