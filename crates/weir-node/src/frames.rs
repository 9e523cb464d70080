//! Reading and writing the length-prefixed frames of the wire protocol.

use std::io::{self, IoSlice};

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use weir_sync::{FRAME_HEADER_BYTES, SyncError, parse_frame_header};

/// The size of the buffer between a Unix socket and its reader. TLS has a buffer of its own.
pub(crate) const READ_BUFFER_BYTES: usize = 32 << 10;

/// A body of up to this size is allocated at once. It covers a bulk batch.
const FIRST_ALLOCATION_BYTES: usize = 8 << 20;

/// Why no frame could be read.
#[derive(Debug, thiserror::Error)]
pub(crate) enum FrameError {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The header announces more than the limit. The stream is still open.
    #[error(transparent)]
    Oversized(#[from] SyncError),
}

/// Splits a buffered stream into frames. Each body gets its own allocation, so one that the store caches
/// retains nothing else. The methods are cancel-safe.
pub(crate) struct FrameReader<R> {
    stream: R,
    header: [u8; FRAME_HEADER_BYTES],
    header_length: usize,
    body: Vec<u8>,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub(crate) fn new(stream: R) -> Self {
        Self {
            stream,
            header: [0; FRAME_HEADER_BYTES],
            header_length: 0,
            body: Vec::new(),
        }
    }

    /// Returns the body length of the current frame.
    pub(crate) async fn read_header(&mut self, max_body_bytes: usize) -> Result<usize, FrameError> {
        while self.header_length < FRAME_HEADER_BYTES {
            self.header_length += require_data(
                self.stream
                    .read(&mut self.header[self.header_length..])
                    .await,
            )?;
        }
        Ok(parse_frame_header(self.header, max_body_bytes)?)
    }

    /// Returns how much of the current body has arrived.
    pub(crate) fn count_body_bytes(&self) -> usize {
        self.body.len()
    }

    /// Reads once, and returns the body if it now has the `body_length` that `read_header` returned.
    pub(crate) async fn read_body_part(&mut self, body_length: usize) -> io::Result<Option<Bytes>> {
        let remaining_length = body_length - self.body.len();
        if remaining_length > 0 {
            if self.body.len() == self.body.capacity() {
                // The buffer grows with the bytes that arrive, so a header alone allocates little.
                self.body.reserve_exact(
                    remaining_length.min(self.body.len().max(FIRST_ALLOCATION_BYTES)),
                );
            }
            require_data(
                self.stream
                    .read_buf(&mut (&mut self.body).limit(remaining_length))
                    .await,
            )?;
        }
        if self.body.len() < body_length {
            return Ok(None);
        }
        self.header_length = 0;
        Ok(Some(std::mem::take(&mut self.body).into()))
    }
}

fn require_data(result: io::Result<usize>) -> io::Result<usize> {
    match result {
        Ok(1..) => result,
        Err(ref error) if error.kind() != io::ErrorKind::UnexpectedEof => result,
        _ => Err(io::Error::new(
            io::ErrorKind::UnexpectedEof,
            "the other side closed the connection",
        )),
    }
}

/// Writes `parts` with as few TLS records and system calls as possible. It calls `record_progress` after each.
pub(crate) async fn write_parts(
    stream: &mut (impl AsyncWrite + Unpin),
    parts: &[Bytes],
    record_progress: impl Fn(),
) -> io::Result<()> {
    let mut slices: Vec<_> = parts
        .iter()
        .filter(|part| !part.is_empty())
        .map(|part| IoSlice::new(part))
        .collect();
    let mut remaining = &mut slices[..];
    while !remaining.is_empty() {
        match stream.write_vectored(remaining).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            length => IoSlice::advance_slices(&mut remaining, length),
        }
        record_progress();
    }
    stream.flush().await
}
