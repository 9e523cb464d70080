//! The first two messages of a connection.

use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::MAX_SECRET_BYTES;
use weir_format::{FormatError, Lane};

use crate::codec::{read_choice, read_flag, read_name, read_state};
use crate::{Capabilities, ErrorCode, NodeState, Release, SyncError};

/// The version of the wire protocol. Nodes refuse any other, so additions use [`Capabilities`].
pub const PROTOCOL_VERSION: u64 = 4;

const MAGIC: [u8; 4] = *b"weir";

/// The introduction of the side that connects.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    /// What the sender understands.
    pub capabilities: Capabilities,
    /// The repository id of the cluster.
    pub repository: String,
    /// A hub's name, or a label that identifies a client in status output.
    pub name: String,
    /// The traffic that the connection carries.
    pub lane: Lane,
    /// Whether the sender is a scoped leaf, which must be sent only manifests that are visible and
    /// durable on two hubs.
    pub is_scoped: bool,
    /// A client's token. A hub sends none, and its certificate must name it.
    pub token: Option<String>,
    /// The release that the sender runs.
    pub release: Release,
}

/// The acceptance of a connection.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Welcome {
    /// What the sender understands.
    pub capabilities: Capabilities,
    /// The sender's name.
    pub name: String,
    /// As in [`crate::Progress`].
    pub state: NodeState,
    /// As in [`crate::Progress`].
    pub is_lagging: bool,
    /// The release that the sender runs.
    pub release: Release,
}

impl Hello {
    /// Introduces a node that is not scoped and has every capability of this release.
    pub fn new(repository: &str, name: &str, lane: Lane, token: Option<&str>) -> Self {
        Self {
            capabilities: Capabilities::SUPPORTED,
            repository: repository.to_owned(),
            name: name.to_owned(),
            lane,
            is_scoped: false,
            token: token.map(str::to_owned),
            release: Release::CURRENT,
        }
    }

    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&MAGIC);
        write_varint(output, PROTOCOL_VERSION);
        write_varint(output, self.capabilities.0);
        write_bytes(output, self.repository.as_bytes());
        write_bytes(output, self.name.as_bytes());
        output.extend([
            self.lane as u8,
            self.is_scoped.into(),
            self.token.is_some().into(),
        ]);
        if let Some(token) = &self.token {
            write_bytes(output, token.as_bytes());
        }
        write_release(output, self.release);
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, SyncError> {
        if reader.read_array("magic number")? != MAGIC {
            return Err(
                FormatError::malformed("magic number", "the sender is not a weir node").into(),
            );
        }
        check_version(reader.read_varint("protocol version")?)?;
        Ok(Self {
            capabilities: Capabilities(reader.read_varint("capabilities")?),
            repository: read_name(reader, "repository id")?,
            name: read_name(reader, "node name")?,
            lane: read_choice(reader, "lane", &[Lane::Small, Lane::Bulk])?,
            is_scoped: read_flag(reader)?,
            token: if read_flag(reader)? {
                Some(reader.read_text("token", MAX_SECRET_BYTES)?.to_owned())
            } else {
                None
            },
            release: read_release(reader)?,
        })
    }
}

impl Welcome {
    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        write_varint(output, self.capabilities.0);
        output.extend([self.state as u8, self.is_lagging.into()]);
        write_bytes(output, self.name.as_bytes());
        write_release(output, self.release);
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Ok(Self {
            capabilities: Capabilities(reader.read_varint("capabilities")?),
            state: read_state(reader)?,
            is_lagging: read_flag(reader)?,
            name: read_name(reader, "node name")?,
            release: read_release(reader)?,
        })
    }
}

fn write_release(output: &mut Vec<u8>, release: Release) {
    if release != Release::UNANNOUNCED {
        release.write_to(output);
    }
}

/// Reads the last known field of a handshake, and skips those that a later release has appended.
fn read_release(reader: &mut Reader<'_>) -> Result<Release, FormatError> {
    if reader.is_empty() {
        return Ok(Release::UNANNOUNCED);
    }
    let release = Release::read_from(reader)?;
    *reader = Reader::new(&[]);
    Ok(release)
}

/// The message is displayed by the refused node, so it is written from that node's side.
fn check_version(version: u64) -> Result<(), SyncError> {
    if version == PROTOCOL_VERSION {
        return Ok(());
    }
    let advice = if version < PROTOCOL_VERSION {
        "install the hubs' release of weir on this machine, then run `weir daemon stop` in a leaf, \
         or restart a hub. Stored data and unpushed commits are kept"
    } else {
        "install this release of weir on every hub and relay, and restart them"
    };
    let message = format!(
        "protocol version {version} is not supported: the other side speaks version {PROTOCOL_VERSION}; {advice}"
    );
    Err(SyncError::new(ErrorCode::UnsupportedVersion, message))
}
