//! The primitives of every binary encoding: canonical varints, length-prefixed bytes and ids.

use crate::{FormatError, Id, Kind, Reference};

/// Appends `value` as an unsigned LEB128 varint of minimal length.
pub fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Returns how many bytes [`write_varint`] appends for `value`.
pub fn get_varint_length(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// Appends `value` as a zigzag varint.
pub fn write_signed(output: &mut Vec<u8>, value: i64) {
    write_varint(output, ((value << 1) ^ (value >> 63)) as u64);
}

/// Appends the length of `bytes` as a varint, then `bytes`.
pub fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// Appends a kind byte and an id.
pub fn write_reference(output: &mut Vec<u8>, reference: Reference) {
    output.push(reference.kind as u8);
    output.extend_from_slice(&reference.id.0);
}

/// A bounds-checked cursor over untrusted bytes. Each method takes the name of the field for its error.
#[derive(Clone, Debug)]
pub struct Reader<'a> {
    remaining: &'a [u8],
}

impl<'a> Reader<'a> {
    /// Starts at the first byte of `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes }
    }

    /// Returns the bytes that have not been read.
    pub fn get_remaining(&self) -> &'a [u8] {
        self.remaining
    }

    /// Whether every byte has been read.
    pub fn is_empty(&self) -> bool {
        self.remaining.is_empty()
    }

    /// Reads exactly `length` bytes.
    #[inline]
    pub fn read_slice(
        &mut self,
        field: &'static str,
        length: usize,
    ) -> Result<&'a [u8], FormatError> {
        let remaining_count = self.remaining.len();
        self.remaining
            .split_off(..length)
            .ok_or_else(|| make_truncation_error(field, length, remaining_count))
    }

    /// Reads exactly `N` bytes.
    #[inline]
    pub fn read_array<const N: usize>(
        &mut self,
        field: &'static str,
    ) -> Result<[u8; N], FormatError> {
        Ok(self
            .read_slice(field, N)?
            .try_into()
            .expect("read_slice returns N bytes"))
    }

    /// Reads one byte.
    #[inline]
    pub fn read_byte(&mut self, field: &'static str) -> Result<u8, FormatError> {
        Ok(self.read_slice(field, 1)?[0])
    }

    /// Reads a 32-byte id.
    #[inline]
    pub fn read_id(&mut self, field: &'static str) -> Result<Id, FormatError> {
        self.read_array(field).map(Id)
    }

    /// Reads what [`write_reference`] wrote.
    pub fn read_reference(&mut self, field: &'static str) -> Result<Reference, FormatError> {
        let kind = Kind::try_from(self.read_byte(field)?)?;
        Ok(Reference {
            kind,
            id: self.read_id(field)?,
        })
    }

    /// Reads a varint, and refuses one that is not minimal or does not fit 64 bits.
    #[inline]
    pub fn read_varint(&mut self, field: &'static str) -> Result<u64, FormatError> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_byte(field)?;
            value |= u64::from(byte & 0x7f) << shift;
            if (shift > 0 && byte == 0) || (shift == 63 && byte > 1) {
                break;
            }
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(FormatError::malformed(
            field,
            "the varint is not minimal or exceeds 64 bits",
        ))
    }

    /// Reads a zigzag varint.
    pub fn read_signed(&mut self, field: &'static str) -> Result<i64, FormatError> {
        let value = self.read_varint(field)?;
        Ok((value >> 1) as i64 ^ -((value & 1) as i64))
    }

    /// Reads the number of items that follow, each at least one byte long. The result is at most `limit` and at
    /// most the remaining byte count, so it is safe to allocate for.
    #[inline]
    pub fn read_count(&mut self, field: &'static str, limit: usize) -> Result<usize, FormatError> {
        let count = FormatError::check_limit(field, self.read_varint(field)?, limit)?;
        if count > self.remaining.len() {
            return Err(make_truncation_error(field, count, self.remaining.len()));
        }
        Ok(count)
    }

    /// Reads what [`write_bytes`] wrote, of at most `limit` bytes.
    #[inline]
    pub fn read_bytes(
        &mut self,
        field: &'static str,
        limit: usize,
    ) -> Result<&'a [u8], FormatError> {
        let length = self.read_count(field, limit)?;
        self.read_slice(field, length)
    }

    /// Reads length-prefixed UTF-8 text of at most `limit` bytes.
    pub fn read_text(&mut self, field: &'static str, limit: usize) -> Result<&'a str, FormatError> {
        std::str::from_utf8(self.read_bytes(field, limit)?)
            .map_err(|error| FormatError::malformed(field, error))
    }

    /// Reads the two magic bytes and the version byte that start an artifact of `kind`.
    pub(crate) fn read_preamble(
        &mut self,
        kind: Kind,
        expected: [u8; 3],
    ) -> Result<(), FormatError> {
        let actual: [u8; 3] = self.read_array("magic number")?;
        if actual[..2] != expected[..2] {
            return Err(FormatError::malformed(
                "magic number",
                format!("the content is not a {kind}"),
            ));
        }
        if actual[2] != expected[2] {
            return Err(FormatError::UnsupportedVersion {
                kind,
                version: actual[2],
            });
        }
        Ok(())
    }

    /// Fails if any byte is left.
    pub fn finish(&self, field: &'static str) -> Result<(), FormatError> {
        match self.remaining.len() {
            0 => Ok(()),
            count => Err(FormatError::malformed(
                field,
                format!("{count} bytes follow its end"),
            )),
        }
    }
}

#[cold]
fn make_truncation_error(
    field: &'static str,
    expected_count: usize,
    actual_count: usize,
) -> FormatError {
    FormatError::malformed(
        field,
        format!("it needs {expected_count} bytes and {actual_count} remain"),
    )
}
