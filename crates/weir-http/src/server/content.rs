//! Responses that carry a file's content: all of it, or one `Range` of bytes (RFC 9110, section 14).

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;

use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use lru::LruCache;
use parking_lot::Mutex;
use weir_format::{Id, Kind, Reference};
use weir_lib::{ApiResult, LocalQueries};

use super::context::ServerContext;
use super::request::create_input_error;
use super::response::{HttpError, HttpResult, create_stream_response};

const BINARY_CONTENT_TYPE: &str = "application/octet-stream";
const CACHED_LAYOUT_COUNT: NonZeroUsize = NonZeroUsize::new(32).unwrap();

/// Each chunk of a file, with the bytes of the file that it holds.
type Layout = Arc<[(Id, Range<u64>)]>;

/// The layouts of recent files. A chunk list holds no lengths, so computing one reads the whole file.
pub(super) struct LayoutCache(Mutex<LruCache<Reference, Layout>>);

impl Default for LayoutCache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(CACHED_LAYOUT_COUNT)))
    }
}

/// The value of a `Range` header.
#[derive(Clone, Copy)]
enum ByteRange {
    Between { first: u64, last: u64 },
    Suffix { length: u64 },
}

impl ByteRange {
    /// Returns `None` for a header that is ignored: another unit, several ranges, or an invalid one.
    fn parse(text: &str) -> Option<Self> {
        let (first, last) = match text.strip_prefix("bytes=")?.trim().split_once('-')? {
            ("", length) => {
                return Some(Self::Suffix {
                    length: length.parse().ok()?,
                });
            }
            (first, "") => (first.parse().ok()?, u64::MAX),
            (first, last) => (first.parse().ok()?, last.parse().ok()?),
        };
        (first <= last).then_some(Self::Between { first, last })
    }

    /// The result is empty if no byte of a file of `size` is in the range.
    fn resolve(self, size: u64) -> Range<u64> {
        match self {
            Self::Between { first, last } => first..last.saturating_add(1).min(size),
            Self::Suffix { length } => size.saturating_sub(length)..size,
        }
    }
}

/// Streams the blob or chunk list `content`, or the part of it that `headers` request.
pub(super) async fn create_content_response(
    context: ServerContext,
    content: Reference,
    headers: &HeaderMap,
) -> HttpResult {
    let range = headers
        .get(header::RANGE)
        .and_then(|value| ByteRange::parse(value.to_str().ok()?));
    let response = match range {
        Some(range) => create_partial_response(context, content, range).await?,
        None => {
            let chunks = context
                .run_blocking(move |queries| Ok(queries.history().read_chunks(content)?))
                .await?;
            create_stream_response(context, BINARY_CONTENT_TYPE, chunks.map(|chunk| Ok(chunk?)))
                .await?
        }
    };
    Ok(([(header::ACCEPT_RANGES, "bytes")], response).into_response())
}

async fn create_partial_response(
    context: ServerContext,
    content: Reference,
    range: ByteRange,
) -> HttpResult {
    let layout = load_layout(&context, content).await?;
    let size = layout.last().map_or(0, |(_, chunk)| chunk.end);
    let Range { start, end } = range.resolve(size);
    if start >= end {
        let error = create_input_error(format!("the Range is outside the file's {size} bytes"));
        let headers = [(header::CONTENT_RANGE, format!("bytes */{size}"))];
        return Ok((StatusCode::RANGE_NOT_SATISFIABLE, headers, HttpError(error)).into_response());
    }
    let history = context.queries().history().clone();
    let indexes = layout.partition_point(|(_, chunk)| chunk.end <= start)
        ..layout.partition_point(|(_, chunk)| chunk.start < end);
    let pieces = indexes.map(move |index| {
        let (id, chunk) = &layout[index];
        let to_chunk_offset =
            |offset: u64| (offset.clamp(chunk.start, chunk.end) - chunk.start) as usize;
        Ok(history
            .read_blob(*id)?
            .slice(to_chunk_offset(start)..to_chunk_offset(end)))
    });
    let headers = [
        (
            header::CONTENT_RANGE,
            format!("bytes {start}-{}/{size}", end - 1),
        ),
        (header::CONTENT_LENGTH, (end - start).to_string()),
    ];
    let response = create_stream_response(context, BINARY_CONTENT_TYPE, pieces).await?;
    Ok((StatusCode::PARTIAL_CONTENT, headers, response).into_response())
}

/// The lengths come from hash-checked content: a damaged length in a record would shift every later byte.
async fn load_layout(context: &ServerContext, content: Reference) -> ApiResult<Layout> {
    if let Some(layout) = context.chunk_layouts().0.lock().get(&content) {
        return Ok(layout.clone());
    }
    let list_chunks = move |queries: &LocalQueries| match content.kind {
        Kind::Blob => Ok(vec![content]),
        _ => Ok(queries
            .history()
            .repository()
            .read_artifact(content)?
            .references()
            .collect()),
    };
    let mut chunks = Vec::new();
    let mut offset = 0;
    for Reference { id, .. } in context.run_blocking(list_chunks).await? {
        let read_length =
            move |queries: &LocalQueries| Ok(queries.history().read_blob(id)?.len() as u64);
        let end = offset + context.run_blocking(read_length).await?;
        chunks.push((id, offset..end));
        offset = end;
    }
    let layout = Layout::from(chunks);
    if layout.len() > 1 {
        context
            .chunk_layouts()
            .0
            .lock()
            .put(content, layout.clone());
    }
    Ok(layout)
}
