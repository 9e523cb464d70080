//! The tags of imports, from the import until the push that has the hubs record them.

use std::fs;
use std::io::Write;

use weir_format::codec::Reader;
use weir_format::{FormatError, Id, Kind};
use weir_os::files::{allow_absence, create_directory, replace_file, sync_directory};
use weir_protocol::{BranchRequest, BranchResponse, Tag, TagOutcome};

use crate::text::{escape_text, format_count};
use crate::{ApiResult, Context, PathContext, Session};

/// In the leaf's directory. Each file has the encoded tags of one request, and is named by their hash.
const QUEUE_DIRECTORY: &str = "imported-tags";

/// Concatenates the encodings of `tags`.
pub fn encode_tags(tags: &[Tag]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for tag in tags {
        tag.write_to(&mut bytes);
    }
    bytes
}

/// Reverses [`encode_tags`].
pub fn decode_tags(bytes: &[u8]) -> Result<Vec<Tag>, FormatError> {
    let mut reader = Reader::new(bytes);
    let mut tags = Vec::new();
    while !reader.get_remaining().is_empty() {
        tags.push(Tag::read_from(&mut reader)?);
    }
    Ok(tags)
}

/// Durably adds `encoded_tags` to the queue.
pub(super) fn queue_tags(encoded_tags: &[u8], session: &Session) -> ApiResult<()> {
    decode_tags(encoded_tags)?;
    let directory = session.leaf.directory.join(QUEUE_DIRECTORY);
    let path = directory.join(Id::compute(Kind::Blob, encoded_tags).to_string());
    create_directory(&directory, 0o700)
        .and_then(|()| {
            replace_file(&path, &path.with_extension("new"), 0o600, |file| {
                file.write_all(encoded_tags)
            })
        })
        .and_then(|()| sync_directory(&directory))
        .with_path(&path)
}

/// Creates the queued tags, whose commits are acknowledged. Without a majority of the hubs they stay queued.
pub(super) fn create_queued_tags(session: &Session, context: &Context) -> ApiResult<()> {
    let directory = session.leaf.directory.join(QUEUE_DIRECTORY);
    for entry in allow_absence(fs::read_dir(&directory))
        .with_path(&directory)?
        .into_iter()
        .flatten()
    {
        let path = entry.with_path(&directory)?.path().with_extension("");
        let Some(bytes) = allow_absence(fs::read(&path)).with_path(&path)? else {
            continue;
        };
        let tags = decode_tags(&bytes)?;
        let outcomes = match session
            .leaf
            .ask_leader(BranchRequest::CreateTags(tags.clone()), context)
        {
            Ok(BranchResponse::Tags { outcomes, .. }) => outcomes,
            Ok(response) => unreachable!("a request for tags was answered with {response:?}"),
            Err(error) => {
                let count = format_count(tags.len(), "imported tag");
                return Err(
                    error.with_context(format!("the commits are pushed, but not yet {count}"))
                );
            }
        };
        for (tag, outcome) in tags.iter().zip(outcomes) {
            if !matches!(outcome, TagOutcome::Created | TagOutcome::Unchanged) {
                context.report_notice(&escape_text(&format!(
                    "warning: tag {}: not kept: its name conflicts with another tag or a protected branch",
                    tag.name
                )));
            }
        }
        allow_absence(fs::remove_file(&path)).with_path(&path)?;
    }
    Ok(())
}
