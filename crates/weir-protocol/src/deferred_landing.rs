//! How hubs replicate the requests to land deferred HTTP writes.

use weir_format::codec::{Reader, write_varint};
use weir_format::{FormatError, Id};

use crate::codec::write_list;

/// The body of [`crate::OrderingMessage::DeferredLandings`]. An entry is a manifest's id with the hash of a token that
/// wrote it, with the id of a child from the same write, or with its own id if it had no child there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DeferredLandingMessage {
    /// Asks the receiver to store `entries`, and to land their manifests once they are visible.
    Store {
        /// A random number that the answer repeats.
        nonce: u64,
        /// All entries of some manifests.
        entries: Vec<[Id; 2]>,
    },
    /// The entries of a [`Self::Store`] are durable on the sender.
    Stored {
        /// The number in the request.
        nonce: u64,
    },
    /// The leader has refused to land each of these manifests for the token with the hash beside it.
    Refused(Vec<[Id; 2]>),
}

impl DeferredLandingMessage {
    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        let write_entry =
            |output: &mut Vec<u8>, entry: &[Id; 2]| output.extend(entry.iter().flat_map(|id| id.0));
        match self {
            Self::Store { nonce, entries } => {
                output.push(0);
                write_varint(output, *nonce);
                write_list(output, entries, write_entry);
            }
            Self::Stored { nonce } => {
                output.push(1);
                write_varint(output, *nonce);
            }
            Self::Refused(entries) => {
                output.push(2);
                write_list(output, entries, write_entry);
            }
        }
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        match reader.read_byte("deferred landing message")? {
            0 => Ok(Self::Store {
                nonce: reader.read_varint("nonce")?,
                entries: read_entries(reader)?,
            }),
            1 => Ok(Self::Stored {
                nonce: reader.read_varint("nonce")?,
            }),
            2 => Ok(Self::Refused(read_entries(reader)?)),
            tag => Err(FormatError::malformed(
                "deferred landing message",
                format!("unknown value {tag}"),
            )),
        }
    }
}

fn read_entries(reader: &mut Reader<'_>) -> Result<Vec<[Id; 2]>, FormatError> {
    (0..reader.read_varint("entry count")?)
        .map(|_| Ok([reader.read_id("source")?, reader.read_id("entry value")?]))
        .collect()
}
