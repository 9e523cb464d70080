//! The bodies of requests, within limits, and of streamed responses.

use std::fs::File;
use std::io::{self, Read};
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures_util::stream;
use http_body_util::BodyExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncSeekExt, AsyncWrite, AsyncWriteExt};
use tokio::runtime::Handle;
use weir_format::FormatError;
use weir_lib::{ApiError, ApiResult, ErrorCode};

use super::GitServer;

const MAX_FETCH_REQUEST_BYTES: usize = 16 << 20;
pub(super) const MAX_PUSH_BYTES: usize = 8 << 30;
/// The longest pause within a request body.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const PIECE_BYTES: usize = 64 << 10;

/// Reads a request that has no content of files.
pub(super) async fn read_body(body: Body) -> ApiResult<Vec<u8>> {
    let mut content = Vec::new();
    copy_body(body, &mut content, MAX_FETCH_REQUEST_BYTES).await?;
    Ok(content)
}

/// Returns a temporary file with all of `body`, positioned at its start.
pub(super) async fn spool_body(server: &GitServer, body: Body) -> ApiResult<File> {
    let mut file = tokio::fs::File::from_std(server.mirror.create_spool_file()?);
    copy_body(body, &mut file, MAX_PUSH_BYTES).await?;
    file.rewind().await?;
    Ok(file.into_std().await)
}

/// Streams `output`, and drops `guard` at its end or when the client leaves.
pub(super) fn stream_output(
    output: impl AsyncRead + Unpin + Send + 'static,
    guard: impl Send + 'static,
) -> Body {
    Body::from_stream(stream::try_unfold(
        (output, guard),
        async |(mut output, guard)| {
            let mut piece = Vec::with_capacity(PIECE_BYTES);
            let byte_count = output.read_buf(&mut piece).await?;
            io::Result::Ok((byte_count > 0).then_some((piece, (output, guard))))
        },
    ))
}

async fn copy_body(
    mut body: Body,
    output: &mut (impl AsyncWrite + Unpin),
    max_bytes: usize,
) -> ApiResult<()> {
    let mut byte_count = 0;
    while let Some(piece) = read_piece(&mut body).await? {
        byte_count += piece.len() as u64;
        FormatError::check_limit("request size", byte_count, max_bytes)?;
        output.write_all(&piece).await?;
    }
    Ok(output.flush().await?)
}

async fn read_piece(body: &mut Body) -> io::Result<Option<Bytes>> {
    let frame = tokio::time::timeout(BODY_IDLE_TIMEOUT, body.frame()).await?;
    let frame = frame.transpose().map_err(io::Error::other)?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

/// Reads a body on a blocking thread of the runtime.
pub(super) struct BodyReader {
    body: Body,
    runtime: Handle,
    piece: Bytes,
}

impl BodyReader {
    pub(super) fn new(body: Body) -> Self {
        Self {
            body,
            runtime: Handle::current(),
            piece: Bytes::new(),
        }
    }
}

impl Read for BodyReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.piece.is_empty() {
            match self.runtime.block_on(read_piece(&mut self.body))? {
                Some(piece) => self.piece = piece,
                None => return Ok(0),
            }
        }
        let length = buffer.len().min(self.piece.len());
        buffer[..length].copy_from_slice(&self.piece.split_to(length));
        Ok(length)
    }
}

pub(super) fn decompress_request(content: &[u8]) -> ApiResult<Vec<u8>> {
    let mut request = Vec::new();
    let mut decoder =
        flate2::read::GzDecoder::new(content).take(MAX_FETCH_REQUEST_BYTES as u64 + 1);
    decoder.read_to_end(&mut request).map_err(|error| {
        ApiError::new(
            ErrorCode::InvalidInput,
            format!("the request is not valid gzip: {error}"),
        )
    })?;
    FormatError::check_limit(
        "request size",
        request.len() as u64,
        MAX_FETCH_REQUEST_BYTES,
    )?;
    Ok(request)
}
