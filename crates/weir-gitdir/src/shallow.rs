//! Makes `git clone` of a sandbox's tree copy the objects. It would otherwise borrow the alternate, whose packs weir deletes.
//!
//! git does so for any repository with a `shallow` file, and `git gc` deletes one that names no reachable commit. That
//! file therefore names an empty commit, which only a reflog reaches: a remote would refuse a ref of it.

use std::io::{self, Write};

use gix_hash::ObjectId;
use gix_object::Kind;
use gix_zlib::Compression;
use gix_zlib::stream::deflate;

use crate::HASH_KIND;
use crate::files::Files;
use crate::objects::hash_object;
use crate::refs::encode_id_lines;
use crate::replacements::IDENTITY;

const SHALLOW_FILE: &str = "shallow";
/// The ref of that reflog. It is outside `refs/`, so no `--all` or `--mirror` lists it.
const SHALLOW_REF: &str = "WEIR_SHALLOW";
/// `git reflog expire --expire=now` deletes each entry that precedes this time.
const MAX_REFLOG_TIME: u64 = u64::MAX;

/// Writes the `shallow` file of a directory with an alternate, unless it names a commit.
pub(crate) fn disable_local_clones(files: &Files) -> io::Result<()> {
    // A power loss can leave the file empty or zeros.
    if files.alternate_path.is_none()
        || matches!(
            files.read_file(SHALLOW_FILE)?.unwrap_or_default()[..],
            [1..=u8::MAX, ..]
        )
    {
        return Ok(());
    }
    let tree_id = ObjectId::empty_tree(HASH_KIND);
    let commit = format!(
        "tree {tree_id}\nauthor {IDENTITY} 1 +0000\ncommitter {IDENTITY} 1 +0000\n\n\
         weir: this empty commit makes `git clone` copy the objects\n"
    );
    let id = hash_object(Kind::Commit, commit.as_bytes())?;
    let null_id = ObjectId::null(HASH_KIND);
    let reflog = format!("{null_id} {id} {IDENTITY} {MAX_REFLOG_TIME} +0000\n");
    let mut staged_files = Vec::new();
    for (name, content) in [
        encode_loose_object(Kind::Tree, b"")?,
        encode_loose_object(Kind::Commit, commit.as_bytes())?,
        (SHALLOW_REF.to_owned(), encode_id_lines([id])),
        (format!("logs/{SHALLOW_REF}"), reflog.into_bytes()),
    ] {
        if let Some((directory, _)) = name.rsplit_once('/') {
            files.create_directory(directory)?;
        }
        let label = format!("shallow-{}", staged_files.len());
        staged_files.push((name, files.stage_file(&label, &content)?));
    }
    for (name, file) in staged_files {
        file.sync_content()?.replace_file(&files.join(name))?;
    }
    files.replace_without_sync(SHALLOW_FILE, &encode_id_lines([id]))
}

/// Returns the name and the content of the file of `object`.
fn encode_loose_object(kind: Kind, object: &[u8]) -> io::Result<(String, Vec<u8>)> {
    let id = hash_object(kind, object)?.to_string();
    let mut compressor = deflate::Write::new(Vec::new(), Compression::BEST_SPEED);
    compressor.write_all(&gix_object::encode::loose_header(kind, object.len() as u64))?;
    compressor.write_all(object)?;
    compressor.flush()?;
    let name = format!("objects/{}/{}", &id[..2], &id[2..]);
    Ok((name, compressor.into_inner()))
}
