//! The lines and data blocks of a stream, with line numbers.

use std::io::{self, BufRead, Read};

use bstr::ByteSlice;
use weir_format::limits::{MAX_BLOB_BYTES, MAX_GIT_STREAM_LINE_BYTES};

use crate::{GitError, Result};

pub(crate) struct StreamReader<'a> {
    input: &'a mut dyn BufRead,
    /// The line feeds that were consumed, those in data included.
    line_feed_count: u64,
    /// The number of the line that was returned last.
    line_number: u64,
    /// A line that was read ahead, with its number.
    next_line: Option<(Vec<u8>, u64)>,
}

impl<'a> StreamReader<'a> {
    pub(crate) fn new(input: &'a mut dyn BufRead) -> Self {
        Self {
            input,
            line_feed_count: 0,
            line_number: 0,
            next_line: None,
        }
    }

    pub(crate) fn get_line_number(&self) -> u64 {
        self.line_number
    }

    /// Returns an error at the line that was returned last.
    pub(crate) fn make_error(&self, reason: impl ToString) -> GitError {
        GitError::at_line(self.line_number, reason)
    }

    /// Returns the next line that is not a comment, without its line feed.
    pub(crate) fn read_line(&mut self) -> Result<Option<Vec<u8>>> {
        self.read_prefixed("")
    }

    /// Consumes the next line if it starts with `prefix`, and returns the rest of it.
    pub(crate) fn read_prefixed(&mut self, prefix: &str) -> Result<Option<Vec<u8>>> {
        while self.next_line.is_none() {
            let Some(line) = self.read_raw_line(MAX_GIT_STREAM_LINE_BYTES)? else {
                return Ok(None);
            };
            self.next_line = (!line.starts_with(b"#")).then_some((line, self.line_feed_count));
        }
        Ok(self
            .next_line
            .take_if(|(line, _)| line.starts_with(prefix.as_bytes()))
            .map(|(mut line, number)| {
                self.line_number = number;
                line.drain(..prefix.len());
                line
            }))
    }

    /// As [`StreamReader::read_prefixed`], for a line that must be there.
    pub(crate) fn read_required(&mut self, prefix: &str) -> Result<Vec<u8>> {
        self.read_prefixed(prefix)?
            .ok_or_else(|| match &self.next_line {
                Some((line, number)) => {
                    let found = line[..line.len().min(80)].as_bstr();
                    GitError::at_line(
                        *number,
                        format!("expected `{}`, found {found:?}", prefix.trim()),
                    )
                }
                None => {
                    self.make_error(format!("the stream is cut off before `{}`", prefix.trim()))
                }
            })
    }

    /// Reads a `data` command of at most `max_bytes`.
    pub(crate) fn read_data(&mut self, max_bytes: usize) -> Result<Vec<u8>> {
        self.stream_data(|reader, length| match usize::try_from(length) {
            Ok(length) if length <= max_bytes => {
                let mut data = vec![0; length];
                reader.read_exact(&mut data)?;
                Ok(Ok(data))
            }
            _ => Ok(Err(format!(
                "the data has {length} bytes, over the limit of {max_bytes}"
            ))),
        })?
        .map_err(|reason| self.make_error(reason))
    }

    /// Passes the content and the length of a `data` command to `consume`, which must read all of it.
    pub(crate) fn stream_data<T>(
        &mut self,
        consume: impl FnOnce(&mut dyn Read, u64) -> Result<T>,
    ) -> Result<T> {
        let argument = self.read_required("data ")?;
        let result = if let Some(delimiter) = argument.strip_prefix(b"<<") {
            let data = self.read_delimited(delimiter)?;
            consume(&mut data.as_slice(), data.len() as u64)
        } else {
            let length = argument.to_str().ok().and_then(|text| text.parse().ok());
            let length = length.ok_or_else(|| {
                self.make_error(format!("{:?} is not a length", argument.as_bstr()))
            })?;
            let mut data = DataReader {
                stream: self,
                remaining_bytes: length,
                is_cut_off: false,
            };
            let result = consume(&mut data, length);
            if data.is_cut_off {
                let read_bytes = length - data.remaining_bytes;
                return Err(self.make_error(format!(
                    "the stream is cut off after {read_bytes} of {length} bytes of data"
                )));
            }
            result
        };
        if self.input.fill_buf()?.starts_with(b"\n") {
            self.input.consume(1);
            self.line_feed_count += 1;
        }
        result
    }

    fn read_delimited(&mut self, delimiter: &[u8]) -> Result<Vec<u8>> {
        let mut data = Vec::new();
        while data.len() <= MAX_BLOB_BYTES {
            match self.read_raw_line(MAX_BLOB_BYTES)? {
                Some(line) if line == delimiter => return Ok(data),
                Some(line) => data.extend(line.iter().chain(b"\n")),
                None => {
                    return Err(
                        self.make_error("the stream is cut off before the data's delimiter")
                    );
                }
            }
        }
        Err(self.make_error(format!(
            "delimited data is over the limit of {MAX_BLOB_BYTES} bytes: give its length"
        )))
    }

    fn read_raw_line(&mut self, max_bytes: usize) -> Result<Option<Vec<u8>>> {
        let mut line = Vec::new();
        (&mut *self.input)
            .take(max_bytes as u64 + 1)
            .read_until(b'\n', &mut line)?;
        let reason = match line.pop() {
            None => return Ok(None),
            Some(b'\n') => {
                self.line_feed_count += 1;
                return Ok(Some(line));
            }
            Some(_) if line.len() == max_bytes => {
                format!("the line is over the limit of {max_bytes} bytes")
            }
            Some(_) => "the stream is cut off within this line".to_owned(),
        };
        Err(GitError::at_line(self.line_feed_count + 1, reason))
    }
}

/// Reads an exact number of bytes, and fails if the stream ends before them.
struct DataReader<'a, 'b> {
    stream: &'a mut StreamReader<'b>,
    remaining_bytes: u64,
    is_cut_off: bool,
}

impl Read for DataReader<'_, '_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (&mut *self.stream.input)
            .take(self.remaining_bytes)
            .read(buffer)?;
        if length == 0 && self.remaining_bytes > 0 && !buffer.is_empty() {
            self.is_cut_off = true;
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.remaining_bytes -= length as u64;
        self.stream.line_feed_count += buffer[..length].find_iter(b"\n").count() as u64;
        Ok(length)
    }
}
