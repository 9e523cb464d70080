//! The values that a leaf keeps in its store's metadata. Each is a little-endian `u32` length, a
//! tag byte and its fields. They are disk formats, and do not change with the wire protocol.

use bytes::Bytes;
use weir_format::FormatError;
use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::MAX_NAME_BYTES;

use crate::AdminChange;

const ACKNOWLEDGED_WRITES_TAG: u8 = 10;
const HUB_CHANGES_TAG: u8 = 22;

/// How much of the outbox is acknowledged.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct AcknowledgedWrites {
    /// Every write up to this one is acknowledged.
    pub sequence: u64,
    /// The hubs of the latest acknowledgement.
    pub hubs: [String; 2],
}

impl AcknowledgedWrites {
    pub(super) fn encode(&self) -> Bytes {
        let mut body = vec![ACKNOWLEDGED_WRITES_TAG];
        write_varint(&mut body, self.sequence);
        for name in &self.hubs {
            write_bytes(&mut body, name.as_bytes());
        }
        prefix_length(&body)
    }

    pub(super) fn decode(value: &[u8]) -> Result<Self, FormatError> {
        let mut reader = open_value(value, ACKNOWLEDGED_WRITES_TAG)?;
        let sequence = reader.read_varint("sequence number")?;
        let mut read_name = || {
            reader
                .read_text("hub name", MAX_NAME_BYTES)
                .map(str::to_owned)
        };
        Ok(Self {
            sequence,
            hubs: [read_name()?, read_name()?],
        })
    }
}

/// Encodes the changes to the configured hubs that the leaf has learned.
pub(super) fn encode_hub_changes(changes: &[AdminChange]) -> Bytes {
    let mut body = vec![HUB_CHANGES_TAG];
    write_varint(&mut body, changes.len() as u64);
    for change in changes {
        change.write_to(&mut body);
    }
    prefix_length(&body)
}

pub(super) fn decode_hub_changes(value: &[u8]) -> Result<Vec<AdminChange>, FormatError> {
    let mut reader = open_value(value, HUB_CHANGES_TAG)?;
    (0..reader.read_varint("change count")?)
        .map(|_| AdminChange::read_from(&mut reader))
        .collect()
}

fn prefix_length(body: &[u8]) -> Bytes {
    [&(body.len() as u32).to_le_bytes(), body].concat().into()
}

fn open_value(value: &[u8], expected_tag: u8) -> Result<Reader<'_>, FormatError> {
    let mut reader = Reader::new(value);
    let length = u32::from_le_bytes(reader.read_array("metadata length")?);
    if length as usize != reader.get_remaining().len()
        || reader.read_byte("metadata tag")? != expected_tag
    {
        return Err(FormatError::malformed(
            "metadata",
            "its length or tag is wrong",
        ));
    }
    Ok(reader)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Removal;

    #[test]
    fn acknowledged_writes_keep_the_bytes_of_released_stores() {
        let stored = b"\x07\0\0\0\x0a\xac\x02\x01a\x01b";
        let expected = AcknowledgedWrites {
            sequence: 300,
            hubs: ["a".into(), "b".into()],
        };
        assert_eq!(expected.encode(), stored[..]);
        assert_eq!(AcknowledgedWrites::decode(stored), Ok(expected));
        assert!(AcknowledgedWrites::decode(&stored[..10]).is_err());
    }

    #[test]
    fn hub_changes_of_released_stores_decode() {
        let stored = b"\x1c\0\0\0\x16\x02\
            \x01\x01a\xfe\xff\xff\xff\xff\xff\xff\xff\xff\x01\
            \x01\x01b\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01";
        let expected =
            [("a", Removal::Draining), ("b", Removal::Revoked)].map(|(name, removal)| {
                AdminChange::RemoveHub {
                    name: name.into(),
                    removal,
                }
            });
        assert_eq!(decode_hub_changes(stored).unwrap(), expected);
        assert_eq!(
            decode_hub_changes(&encode_hub_changes(&expected)).unwrap(),
            expected
        );
    }
}
