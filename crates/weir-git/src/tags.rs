//! The mapping between a git tag object and a tag's annotation, which is that object from its `tag` line on.

use bstr::ByteSlice;
use weir_protocol::Tag;

pub(crate) const TAG_PREFIX: &str = "refs/tags/";

/// Returns the annotation of a tag `object`.
pub(crate) fn extract_annotation(object: &[u8]) -> Vec<u8> {
    object
        .find("\ntag ")
        .map_or(Vec::new(), |index| object[index + 1..].to_vec())
}

/// Returns the tag object of `tag`, whose commit is `commit_id`, or `None` for a lightweight tag.
pub fn encode_tag(tag: &Tag, commit_id: &str) -> Option<Vec<u8>> {
    // git refuses a ref to an object without a `tag` line, and any client may have sent the annotation.
    let (first_line, _) = tag.annotation.split_once_str("\n")?;
    let structure = format!("object {commit_id}\ntype commit\n");
    first_line
        .starts_with(b"tag ")
        .then(|| [structure.as_bytes(), &tag.annotation].concat())
}
