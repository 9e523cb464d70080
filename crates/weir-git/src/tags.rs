//! The mapping between a git tag object and a tag's annotation, which is that object from its `tag` line on.
//!
//! The annotation of a tag of another tag is [`NESTED_PREFIX`] and then, for each object from the innermost, the
//! decimal length of its annotation, a line feed and that annotation.

use bstr::ByteSlice;
use weir_protocol::Tag;

pub(crate) const TAG_PREFIX: &str = "refs/tags/";
const NESTED_PREFIX: &[u8] = b"nested\n";

/// Returns the annotation of a tag `object`.
pub(crate) fn extract_annotation(object: &[u8]) -> Vec<u8> {
    object
        .find("\ntag ")
        .map_or(Vec::new(), |index| object[index + 1..].to_vec())
}

/// Returns the id of the tag object that the tag `object` names, unless it names something else.
pub(crate) fn find_inner_tag(object: &[u8]) -> Option<&[u8]> {
    let mut lines = object.lines();
    let git_id = lines.next()?.strip_prefix(b"object ")?;
    (lines.next()? == b"type tag").then_some(git_id)
}

/// Returns the annotation of a chain of tag objects, whose `annotations` start with the innermost.
pub(crate) fn join_annotations(annotations: &[Vec<u8>]) -> Vec<u8> {
    if let [annotation] = annotations {
        return annotation.clone();
    }
    let mut joined = NESTED_PREFIX.to_vec();
    for annotation in annotations {
        joined.extend(format!("{}\n", annotation.len()).bytes());
        joined.extend(annotation);
    }
    joined
}

/// Reverses [`join_annotations`]. The result is empty for a lightweight tag.
pub(crate) fn split_annotation(annotation: &[u8]) -> Vec<&[u8]> {
    let split_nested = |mut remaining| {
        let mut annotations = Vec::new();
        while let Some((length, rest)) = <[u8]>::split_once_str(remaining, "\n") {
            let (annotation, rest) = rest.split_at_checked(length.to_str().ok()?.parse().ok()?)?;
            annotations.push(annotation);
            remaining = rest;
        }
        Some(annotations)
    };
    let annotations = match annotation.strip_prefix(NESTED_PREFIX) {
        Some(nested) => split_nested(nested),
        None => Some(vec![annotation]),
    };
    // git refuses a ref to an object without a `tag` line, and any client may have sent the annotation.
    let is_valid = |text: &&[u8]| text.starts_with(b"tag ") && text.contains(&b'\n');
    annotations
        .filter(|annotations| annotations.iter().all(is_valid))
        .unwrap_or_default()
}

/// Passes each object of `tag`, whose commit is `commit_id`, to `write_object`, which returns its id. Returns the id
/// for the tag's ref, which is `commit_id` for a lightweight tag.
pub fn write_tag_objects<E>(
    tag: &Tag,
    commit_id: &str,
    mut write_object: impl FnMut(&[u8]) -> Result<String, E>,
) -> Result<String, E> {
    let (mut git_id, mut object_type) = (commit_id.to_owned(), "commit");
    for annotation in split_annotation(&tag.annotation) {
        let structure = format!("object {git_id}\ntype {object_type}\n");
        git_id = write_object(&[structure.as_bytes(), annotation].concat())?;
        object_type = "tag";
    }
    Ok(git_id)
}
