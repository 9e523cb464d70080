//! The history: what clients sent and received, as JSON lines.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

pub use crate::landing_files::LandingFiles;
use crate::landing_files::MAIN_BRANCH;
use crate::tree::STORM_PREFIX;

/// Milliseconds since the Unix epoch, by the clock of [`Recorder::get_time`].
pub type Time = u64;

/// The first 64 bits of an id or a digest. `weir` accepts its text as an id prefix.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Id(pub u64);

impl Id {
    /// Takes the prefix of a hexadecimal id.
    pub fn parse(text: &str) -> Result<Self> {
        let prefix = text
            .get(..16)
            .with_context(|| format!("id {text:?} has fewer than 16 digits"))?;
        Ok(Self(u64::from_str_radix(prefix, 16).with_context(
            || format!("id {text:?} is not hexadecimal"),
        )?))
    }

    /// Takes the prefix of a binary id.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self(
            bytes[..8]
                .iter()
                .fold(0, |prefix, &byte| prefix << 8 | u64::from(byte)),
        )
    }

    /// Computes an order-independent digest of distinct ids.
    pub fn compute_digest(ids: impl IntoIterator<Item = Id>) -> Self {
        Self(ids.into_iter().fold(0, |sum, id| sum.wrapping_add(id.0)))
    }
}

impl TryFrom<String> for Id {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        Self::parse(&text)
    }
}

impl From<Id> for String {
    fn from(id: Id) -> Self {
        id.to_string()
    }
}

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// What a node is, and therefore which manifests it must come to show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A hub, observed through HTTP.
    Hub,
    /// A leaf that holds the whole repository.
    FullLeaf,
    /// A leaf whose scope is the storm branches.
    BranchLeaf,
    /// A leaf whose scope is the newest generations of the storm branches.
    ShallowLeaf,
    /// A shallow leaf whose observer adds other branches to its scope.
    WidenedLeaf,
    /// A leaf whose scope is `main` at depth 1.
    MainLeaf,
}

impl Role {
    /// Returns whether the node holds only part of the repository.
    pub fn is_scoped(self) -> bool {
        !matches!(self, Self::Hub | Self::FullLeaf)
    }

    /// Returns whether the node's first scope has `branch`.
    pub fn follows_branch(self, branch: &str) -> bool {
        match self {
            Self::Hub | Self::FullLeaf => true,
            Self::BranchLeaf | Self::ShallowLeaf | Self::WidenedLeaf => {
                branch.starts_with(STORM_PREFIX)
            }
            Self::MainLeaf => branch == MAIN_BRANCH,
        }
    }

    /// Returns whether the node's first scope has `main`.
    pub fn follows_main(self) -> bool {
        self.follows_branch(MAIN_BRANCH)
    }
}

/// A manifest's header, as the timeline lists it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The manifest's id.
    pub id: Id,
    /// The parents, in the author's order.
    pub parents: Vec<Id>,
    /// The manifest whose tree this one changes.
    pub baseline: Option<Id>,
    /// The branch name.
    pub branch: String,
    /// The message, which identifies a client's commit.
    pub message: String,
    /// Whether it is a closing manifest.
    pub closed: bool,
}

/// An entry of a deferred manifest's `missing` list.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Missing {
    /// The absent artifact.
    pub id: Id,
    /// The artifact's kind, as in JSON output.
    pub kind: String,
    /// The file that needs it, unless it is a manifest.
    pub path: Option<String>,
}

/// A fault, or the end of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Fault {
    /// SIGKILL.
    Kill,
    /// SIGTERM.
    Terminate,
    /// SIGSTOP, or a paused machine.
    Pause,
    /// A stop that drops unsynced writes.
    PowerLoss,
    /// Links are cut.
    Partition,
    /// The node's links carry few bytes a second.
    SlowLink,
    /// The wall clock is set forward or back.
    ClockSkew,
    /// The node loses its disk.
    EmptyDisk,
    /// The node's disk is rolled back.
    OldDisk,
    /// The node's disk is full until its next recovery.
    FullDisk,
    /// A copy of a stopped leaf is taken, to which its next old-disk fault returns it.
    SaveDisk,
    /// A hub joins the cluster.
    AddHub,
    /// A hub leaves the cluster permanently.
    RemoveHub,
    /// A partition ends. The report gives the time from each of these to convergence.
    Heal,
    /// Any other fault ends.
    Recovery,
}

impl Fault {
    /// Returns whether the node loses some or all of its data.
    pub fn is_disk_loss(self) -> bool {
        matches!(self, Self::EmptyDisk | Self::OldDisk)
    }
}

/// A promise about a single response, whose expected value the client knows from its own requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expectation {
    /// A hub serves a blob that it has acknowledged.
    AcknowledgedBlob,
    /// `weir cat` gives the committed bytes.
    FileContent,
    /// A merge has the documented conflicts, files and parents, and its markers cannot be committed.
    MergeConflict,
    /// `weir close` fails on a tip.
    TipStaysOpen,
    /// While no hub reaches a majority of the voters, no new landing is acknowledged.
    LandingNeedsMajority,
    /// While no hub reaches a majority of the voters, no pull confirms the tips.
    ConfirmationNeedsMajority,
    /// After a pull, a leaf has the head that every hub showed before it.
    PulledHead,
    /// A confined token may do exactly what its branches and paths allow.
    ConfinedAccess,
    /// `git status` lists exactly the uncommitted changes.
    GitStatus,
    /// A tree of a shared leaf has its checkout with its own edits, and none of another tree.
    TreeContent,
    /// The `push` of a shared leaf fails, and names a commit that no token of the leaf can send.
    UnpushedCommit,
}

/// A fault of one process of the shared leaf.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names describe the variants")]
pub enum ProcessFault {
    KillDaemon,
    PauseDaemon,
    KillMountServer,
    PauseMountServer,
}

/// One request or response.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Event {
    /// An observer of `node` starts with an empty set of known manifests.
    Observer { node: String, role: Role },
    /// One of `count` machines with leaves starts.
    LeafMachine { index: u64, count: u64 },
    /// A hub listed this header.
    Manifest(Manifest),
    /// A hub listed a manifest whose author or pusher is the token of a working tree.
    Pusher {
        node: String,
        id: Id,
        author: String,
        pushed_by: Option<String>,
    },
    /// A timeline, as its difference from the ids that the observer already knew. Only a complete listing
    /// has `absent` ids.
    Listing {
        node: String,
        is_complete: bool,
        added: Vec<Id>,
        absent: Vec<Id>,
    },
    /// A node's state after the load stopped. A scoped leaf's `heads` digest covers the open heads of its first
    /// scope, and `other_heads` has a digest of those of each other branch.
    Snapshot {
        node: String,
        heads: Id,
        other_heads: BTreeMap<String, Id>,
        deferred: BTreeMap<Id, BTreeSet<Missing>>,
    },
    /// A leaf pulled the whole history of the branches that match `glob` from `hub`, and was then listed.
    Pulled {
        node: String,
        hub: String,
        glob: String,
    },
    /// A leaf added `branch` to its scope, with its whole history or with some generations.
    Widened {
        node: String,
        branch: String,
        is_whole: bool,
    },
    /// A client is about to commit the tree with this digest, under a unique message.
    Intent { message: String, tree: Id },
    /// A client is about to commit these files on the root's tree, under a unique message.
    LandingIntent {
        message: String,
        files: LandingFiles,
    },
    /// A client is about to revert `id` in the first commit of `branch`.
    Reverting { branch: String, id: Id },
    /// Reverting `id` on `head` conflicted.
    RevertConflicted { id: Id, head: Id },
    /// `source` was acknowledged as being in `main` from the tip `id` on.
    Landed { source: Id, id: Id },
    /// `source` did not land because of conflicts. A direct push does not name their `paths`.
    Conflicted {
        source: Id,
        paths: Option<BTreeSet<String>>,
    },
    /// The closing of the head `id` was acknowledged.
    Closed { id: Id, closing_id: Id },
    /// A node resolved `main`, with `is_confirmed` after a pull that confirmed the tips.
    Tip {
        node: String,
        id: Option<Id>,
        is_confirmed: bool,
    },
    /// The only client that sets the tip check is about to record a result on the tip `id`.
    TipCheckSetting { id: Id, has_passed: bool },
    /// That result was acknowledged.
    TipCheckSet,
    /// A node resolved `main@passed`, with `is_confirmed` after a pull that confirmed the tips.
    PassedTip {
        node: String,
        id: Option<Id>,
        is_confirmed: bool,
    },
    /// `main` was paused at `tip`, and is about to be resumed. Meanwhile the pausing token has made `own_landing`.
    Paused { tip: Id, own_landing: Option<Id> },
    /// A confined token that may not land `source` is about to request that, and no other token will.
    ForbiddenLanding { source: Id },
    /// A tree of the shared leaf checked out manifest `id`, and had the digest `tree`. P3 does not hold for that leaf,
    /// whose store is replaced.
    SharedCheckout { node: String, id: Id, tree: Id },
    /// A tree of the shared leaf reported a commit as durable.
    SharedCommit { id: Id },
    /// The shared leaf has replaced its store.
    Recloned,
    /// A process of the shared leaf was killed or paused. That explains no failure of another node.
    SharedLeafFault(ProcessFault),
    /// A leaf reported a commit or merge as durable.
    Committed { node: String, id: Id },
    /// A push was acknowledged. `is_visible` is false for a deferred manifest.
    Acknowledged {
        id: Id,
        hubs: Vec<String>,
        is_visible: bool,
    },
    /// A checkout or an archive of manifest `id` had the digest `tree`.
    Tree { node: String, id: Id, tree: Id },
    /// A node answered that it does not show manifest `id`.
    NotShown { node: String, id: Id },
    /// A client is about to push manifest `id` without these references.
    Withheld { id: Id, missing: BTreeSet<Missing> },
    /// A client is about to send a withheld artifact. A withheld parent is sent with a new `blob` of its own.
    Supplying { id: Id, blob: Option<Missing> },
    /// The hubs acknowledged a withheld artifact.
    Supplied { id: Id, hubs: Vec<String> },
    /// What a hub reported as missing for manifest `id`: empty if visible, `None` if unknown.
    MissingList {
        node: String,
        id: Id,
        missing: Option<BTreeSet<Missing>>,
    },
    /// The manifests in a stopped hub's files: those with all their own blobs, and the others.
    Disk {
        node: String,
        whole: Vec<Id>,
        incomplete: Vec<Id>,
    },
    /// `weir verify` found no violation.
    Verified { node: String },
    /// Bytes of a stopped node's store were altered, after which its files lacked these manifests.
    Damaged { node: String, manifests: Vec<Id> },
    /// A backup ended with these manifests in its files.
    Backup { manifests: Vec<Id> },
    /// A request for events ended. `premature` manifests came before a parent, and `received` is the digest of all
    /// since the last request for the whole timeline.
    Streamed {
        hub: String,
        premature: Vec<Id>,
        received: Id,
    },
    /// A token was created, and every hub but the pending ones has applied that.
    TokenCreated {
        name: String,
        is_read_only: bool,
        pending_hubs: Vec<String>,
    },
    /// An administrator is about to revoke a token.
    TokenRevoking { name: String },
    /// A token was revoked, and every hub but the pending ones has applied that.
    TokenRevoked {
        name: String,
        pending_hubs: Vec<String>,
    },
    /// A hub served a request with this token, or refused it with the error code `refusal`.
    TokenUsed {
        node: String,
        name: String,
        is_write: bool,
        refusal: Option<String>,
    },
    /// A response, and what the documentation requires of it.
    Response {
        node: String,
        expectation: Expectation,
        expected: String,
        actual: String,
    },
    /// A request failed.
    Failure {
        node: String,
        request: String,
        code: String,
        message: String,
        is_retryable: bool,
    },
    /// A client process has made its last write.
    LoadStopped,
    /// The fault injector acted on `node`, or on several nodes if it is `None`.
    Fault { kind: Fault, node: Option<String> },
}

impl Event {
    /// Returns the name of the node that answered or failed.
    pub fn get_node_mut(&mut self) -> Option<&mut String> {
        match self {
            Self::Observer { node, .. }
            | Self::Listing { node, .. }
            | Self::Snapshot { node, .. }
            | Self::Pulled { node, .. }
            | Self::Widened { node, .. }
            | Self::Committed { node, .. }
            | Self::Tree { node, .. }
            | Self::Tip { node, .. }
            | Self::PassedTip { node, .. }
            | Self::NotShown { node, .. }
            | Self::MissingList { node, .. }
            | Self::Disk { node, .. }
            | Self::Verified { node }
            | Self::Damaged { node, .. }
            | Self::TokenUsed { node, .. }
            | Self::Response { node, .. }
            | Self::Failure { node, .. } => Some(node),
            Self::Fault { node, .. } => node.as_mut(),
            _ => None,
        }
    }
}

/// An event with the interval in which it happened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// When the request was sent.
    pub start: Time,
    /// When its outcome was known.
    pub end: Time,
    /// What happened.
    pub event: Event,
}

/// Appends records to a new file. Each is one `write` call, so killing the process loses none.
pub struct Recorder {
    file: Mutex<File>,
    boot_time: Time,
}

fn get_uptime() -> Time {
    let uptime = clock_gettime(ClockId::Boottime);
    uptime.tv_sec as u64 * 1000 + uptime.tv_nsec as u64 / 1_000_000
}

impl Recorder {
    /// Creates a file in `directory`. The first recorder since boot stores the clock's origin there, so that
    /// setting the system clock later changes no recorded time.
    pub fn create(directory: &Path) -> Result<Self> {
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let clock_path = directory.join(format!("{}.clock", boot_id.trim()));
        let boot_time = match fs::read_to_string(&clock_path)
            .ok()
            .and_then(|text| text.parse().ok())
        {
            Some(boot_time) => boot_time,
            None => {
                let boot_time =
                    SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64 - get_uptime();
                fs::write(&clock_path, boot_time.to_string())?;
                boot_time
            }
        };
        let name = format!(
            "{}-{:08x}.jsonl",
            boot_time + get_uptime(),
            rand::random::<u32>()
        );
        Ok(Self {
            file: Mutex::new(File::create_new(directory.join(name))?),
            boot_time,
        })
    }

    /// Returns the time by a monotonic clock that is shared by the recorders of one directory.
    pub fn get_time(&self) -> Time {
        self.boot_time + get_uptime()
    }

    /// Records an event that began at `start` and has just ended.
    ///
    /// # Panics
    /// If the file cannot be written, because an incomplete history proves nothing.
    pub fn record_since(&self, start: Time, event: Event) {
        let record = Record {
            start,
            end: self.get_time(),
            event,
        };
        let mut line = serde_json::to_vec(&record).expect("a record is serializable");
        line.push(b'\n');
        self.file
            .lock()
            .write_all(&line)
            .expect("the history file is writable");
    }

    /// Records an instantaneous event.
    pub fn record_event(&self, event: Event) {
        self.record_since(self.get_time(), event);
    }

    /// Records a response of `node` beside its expected value.
    pub fn record_response<T: fmt::Debug>(
        &self,
        node: &str,
        expectation: Expectation,
        expected: T,
        actual: T,
    ) {
        let (expected, actual) = (format!("{expected:?}"), format!("{actual:?}"));
        self.record_event(Event::Response {
            node: node.to_owned(),
            expectation,
            expected,
            actual,
        });
    }
}

/// Reads every `.jsonl` file below `directory`. A file's unterminated last line is still being written.
pub fn read_records(directory: &Path) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for entry in walkdir::WalkDir::new(directory).sort_by_file_name() {
        let path = entry?.into_path();
        if path
            .extension()
            .is_some_and(|extension| extension == "jsonl")
        {
            let content = fs::read(&path)?;
            for line in content
                .split_inclusive(|&byte| byte == b'\n')
                .filter(|line| line.ends_with(b"\n"))
            {
                let record = serde_json::from_slice(line);
                records
                    .push(record.with_context(|| format!("invalid record in {}", path.display()))?);
            }
        }
    }
    Ok(records)
}
