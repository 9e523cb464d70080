//! Ledger pages: the hash chains in which leaders record tags and check results.

use bytes::Bytes;

use crate::codec::{Reader, write_bytes, write_varint};
use crate::limits::{MAX_LEDGER_PAGE_BYTES, MAX_LEDGER_PAGE_COUNT};
use crate::{FormatError, Id, Kind, Reference};

const PREAMBLE: [u8; 3] = *b"WL\x01";

/// An append-only list of keys and values. The discriminants are part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum Ledger {
    /// Tags, by name.
    Tags = 0,
    /// Check results, by manifest id.
    Checks = 1,
}

/// The newest page of a ledger, which determines all earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LedgerHead {
    /// The ledger of the page.
    pub ledger: Ledger,
    /// The number of pages up to and including this one.
    pub page_number: u64,
    /// The id of the page.
    pub id: Id,
}

/// The entries that one commit of the tip log appends to a ledger. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerPage {
    id: Id,
    bytes: Bytes,
}

/// The fields of a page before its entries.
struct PageHeader {
    ledger: Ledger,
    previous: Option<LedgerHead>,
}

impl Ledger {
    /// Every ledger, indexed by its discriminant.
    pub const ALL: [Self; 2] = [Self::Tags, Self::Checks];

    fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let tag = reader.read_byte("ledger")?;
        let ledger = Self::ALL.get(usize::from(tag)).copied();
        ledger.ok_or_else(|| FormatError::malformed("ledger", format!("unknown tag {tag}")))
    }
}

impl LedgerHead {
    /// The reference to the page.
    pub fn reference(self) -> Reference {
        Reference::ledger_page(self.id)
    }

    /// Appends the encoding to `output`.
    pub fn write_to(self, output: &mut Vec<u8>) {
        output.push(self.ledger as u8);
        write_varint(output, self.page_number);
        output.extend_from_slice(&self.id.0);
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let head = PageHeader::read_from(reader)?.previous;
        head.ok_or_else(|| FormatError::malformed("page number", "it is 0"))
    }
}

impl PageHeader {
    /// The encoding is that of `previous`, or the ledger and the page number 0.
    fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let ledger = Ledger::read_from(reader)?;
        let page_number = reader.read_varint("page number")?;
        FormatError::check_limit("page number", page_number, MAX_LEDGER_PAGE_COUNT)?;
        let previous = match page_number {
            0 => None,
            _ => Some(LedgerHead {
                ledger,
                page_number,
                id: reader.read_id("page id")?,
            }),
        };
        Ok(Self { ledger, previous })
    }
}

impl LedgerPage {
    /// Encodes the page that follows `previous`, or the first page of `ledger`. Each entry is a key and a value.
    pub fn build(
        ledger: Ledger,
        previous: Option<LedgerHead>,
        entries: &[(Vec<u8>, Vec<u8>)],
    ) -> Result<Self, FormatError> {
        let mut bytes = PREAMBLE.to_vec();
        match previous {
            Some(previous) => {
                assert_eq!(previous.ledger, ledger);
                previous.write_to(&mut bytes);
            }
            None => bytes.extend([ledger as u8, 0]),
        }
        for (key, value) in entries {
            write_bytes(&mut bytes, key);
            write_bytes(&mut bytes, value);
        }
        Self::parse(bytes.into())
    }

    /// Validates and hashes an encoded page.
    pub fn parse(bytes: Bytes) -> Result<Self, FormatError> {
        Kind::LedgerPage.check_size(bytes.len() as u64)?;
        let mut reader = Reader::new(&bytes);
        reader.read_preamble(Kind::LedgerPage, PREAMBLE)?;
        PageHeader::read_from(&mut reader)?;
        while !reader.is_empty() {
            read_entry(&mut reader)?;
        }
        Ok(Self {
            id: Id::compute(Kind::LedgerPage, &bytes),
            bytes,
        })
    }

    /// The id of the page.
    pub fn id(&self) -> Id {
        self.id
    }

    /// The canonical encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the head of the ledger that ends with this page.
    pub fn to_head(&self) -> LedgerHead {
        let (PageHeader { ledger, previous }, _) = self.split_header();
        LedgerHead {
            ledger,
            page_number: previous.map_or(0, |previous| previous.page_number) + 1,
            id: self.id,
        }
    }

    /// Returns the page before this one, which is its only reference.
    pub fn get_previous(&self) -> Option<LedgerHead> {
        self.split_header().0.previous
    }

    /// Iterates over the keys and values, oldest first. A key may repeat.
    pub fn entries(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let (_, mut reader) = self.split_header();
        std::iter::from_fn(move || read_entry(&mut reader).ok())
    }

    fn split_header(&self) -> (PageHeader, Reader<'_>) {
        let mut reader = Reader::new(&self.bytes[PREAMBLE.len()..]);
        let header = PageHeader::read_from(&mut reader).expect("the page was validated");
        (header, reader)
    }
}

fn read_entry<'a>(reader: &mut Reader<'a>) -> Result<(&'a [u8], &'a [u8]), FormatError> {
    Ok((
        reader.read_bytes("key length", MAX_LEDGER_PAGE_BYTES)?,
        reader.read_bytes("value length", MAX_LEDGER_PAGE_BYTES)?,
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_have_a_fixed_encoding_and_form_a_chain() {
        let entries = [(b"k".to_vec(), b"v".to_vec())];
        let first = LedgerPage::build(Ledger::Checks, None, &entries).unwrap();
        assert_eq!(first.bytes(), &b"WL\x01\x01\x00\x01k\x01v"[..]);
        let second = LedgerPage::build(Ledger::Checks, Some(first.to_head()), &entries).unwrap();
        let expected = [&b"WL\x01\x01\x01"[..], &first.id().0, b"\x01k\x01v"].concat();
        assert_eq!(second.bytes(), &expected);
        assert_eq!(second.to_head().page_number, 2);
        assert_eq!(second.get_previous(), Some(first.to_head()));
        assert_eq!(Vec::from_iter(second.entries()), [(&b"k"[..], &b"v"[..])]);
        assert!(LedgerPage::parse(second.bytes().slice(..expected.len() - 1)).is_err());
    }
}
