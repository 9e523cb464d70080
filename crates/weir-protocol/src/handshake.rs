//! The first two messages of a connection, and the capabilities with which the protocol grows.

use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::{FormatError, Lane};

use crate::codec::{read_choice, read_flag, read_name, read_state};
use crate::{ErrorCode, NodeState, SyncError};

/// The version of the wire protocol. Nodes refuse any other, so additions use [`Capabilities`].
pub const PROTOCOL_VERSION: u64 = 4;

const MAGIC: [u8; 4] = *b"weir";

/// The optional parts of the protocol that a node understands.
///
/// A message, field or code that is added to the protocol gets a bit, and is sent only to nodes that
/// announce it. Unknown bits are ignored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capabilities(pub u64);

impl Capabilities {
    /// Only the messages that every node understands.
    pub const NONE: Self = Self(0);
    /// [`crate::Message::Branch`] and [`crate::Message::Ordering`].
    pub const BRANCHES: Self = Self(1);
    /// Everything that this release understands.
    pub const SUPPORTED: Self = Self::BRANCHES;

    /// Whether every capability of `other` is included.
    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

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
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, SyncError> {
        if reader.read_array("magic number")? != MAGIC {
            return Err(
                FormatError::malformed("magic number", "the sender is not a weir node").into(),
            );
        }
        check_version(reader.read_varint("protocol version")?)?;
        let hello = Self {
            capabilities: Capabilities(reader.read_varint("capabilities")?),
            repository: read_name(reader, "repository id")?,
            name: read_name(reader, "node name")?,
            lane: read_choice(reader, "lane", &[Lane::Small, Lane::Bulk])?,
            is_scoped: read_flag(reader)?,
            token: if read_flag(reader)? {
                Some(read_name(reader, "token")?)
            } else {
                None
            },
        };
        skip_unknown_fields(reader);
        Ok(hello)
    }
}

impl Welcome {
    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        write_varint(output, self.capabilities.0);
        output.extend([self.state as u8, self.is_lagging.into()]);
        write_bytes(output, self.name.as_bytes());
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let welcome = Self {
            capabilities: Capabilities(reader.read_varint("capabilities")?),
            state: read_state(reader)?,
            is_lagging: read_flag(reader)?,
            name: read_name(reader, "node name")?,
        };
        skip_unknown_fields(reader);
        Ok(welcome)
    }
}

/// A hello precedes the exchange of capabilities, so later releases may append fields to the handshake.
fn skip_unknown_fields(reader: &mut Reader<'_>) {
    *reader = Reader::new(&[]);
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
        OUTDATED_HUB_ADVICE
    };
    let message = format!(
        "protocol version {version} is not supported: the other side speaks version {PROTOCOL_VERSION}; {advice}"
    );
    Err(SyncError::new(ErrorCode::UnsupportedVersion, message))
}

const OUTDATED_HUB_ADVICE: &str =
    "install this release of weir on every hub and relay, and restart them";

/// Adds the remedy to a refusal that `sender` has sent, if its protocol is too old to name one.
pub fn explain_refusal(sender: &str, refusal: SyncError) -> SyncError {
    // This is the whole text with which protocol 1 refuses a hello of this version.
    let outdated_text =
        format!("protocol version {PROTOCOL_VERSION} is not supported: this node speaks 1");
    if refusal.message != outdated_text {
        return refusal;
    }
    let message = format!(
        "{sender} runs weir 0.3.0 or older, which does not speak protocol version {PROTOCOL_VERSION}: {OUTDATED_HUB_ADVICE}"
    );
    SyncError::new(refusal.code, message)
}
