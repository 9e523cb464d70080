//! Git LFS objects that were uploaded to a git server. The hubs hold each as the only file of a closed manifest without
//! parents, on a branch that is named by the object's hash.

use std::io::Read;

use weir_format::{Entry, FileState, Id, ManifestHeader, Mode, Reference};
use weir_history::RecordSink;
use weir_protocol::LFS_BRANCH_PREFIX;

use crate::lfs::{LfsStore, Pointer, compute_pointer, write_checked_file};
use crate::{Bridge, GitError, Result};

const OBJECT_PATH: &[u8] = b"object";

fn format_branch(pointer: &Pointer) -> String {
    format!("{LFS_BRANCH_PREFIX}{}", pointer.format_hash())
}

impl Bridge<'_> {
    /// Sends the object of `pointer`, which `source` supplies, and its manifest to `sink`, and flushes that.
    pub fn store_lfs_upload(
        &self,
        pointer: &Pointer,
        source: impl Read,
        sink: &dyn RecordSink,
    ) -> Result<()> {
        let content =
            write_checked_file(pointer, source, self.history, sink)?.ok_or_else(|| {
                GitError::Request(
                    "the Git LFS object's hash or size is not its pointer's".to_owned(),
                )
            })?;
        let header = ManifestHeader {
            closed: true,
            branch: format_branch(pointer),
            author: "weir".to_owned(),
            message: "Store a Git LFS object".to_owned(),
            ..ManifestHeader::default()
        };
        let entry = Entry {
            path: OBJECT_PATH,
            file: Some(FileState {
                mode: Mode::File,
                content,
            }),
        };
        sink.write_manifest(&self.history.build_manifest(header, None, [entry])?)?;
        Ok(sink.flush()?)
    }

    /// Returns the content of `pointer`, if that was uploaded. It checks the hash, since any client can write to the
    /// branch.
    pub fn find_lfs_upload(&self, pointer: &Pointer) -> Result<Option<Reference>> {
        for content in self.list_lfs_upload_candidates(pointer)? {
            if compute_pointer(content, self.history)? == *pointer {
                return Ok(Some(content));
            }
        }
        Ok(None)
    }

    /// Returns whether the branch of `pointer` has an object, without reading it.
    pub fn has_lfs_upload(&self, pointer: &Pointer) -> Result<bool> {
        Ok(!self.list_lfs_upload_candidates(pointer)?.is_empty())
    }

    /// Writes the object of `pointer` to `store`, if that lacks it and it was uploaded.
    pub fn export_lfs_upload(&self, pointer: &Pointer, store: &LfsStore) -> Result<()> {
        for content in self.list_lfs_upload_candidates(pointer)? {
            if !store.get_object_path(pointer).try_exists()? {
                store.export_object(content, self.history)?;
            }
        }
        Ok(())
    }

    fn list_lfs_upload_candidates(&self, pointer: &Pointer) -> Result<Vec<Reference>> {
        let branch = format_branch(pointer);
        let heads = self.store.list_heads(Some(&branch), false)?;
        let mut ids: Vec<Id> = heads.iter().map(|head| head.id).collect();
        let mut contents = Vec::new();
        // A commit on the branch must not hide the upload that it continues.
        while let Some(id) = ids.pop() {
            let tree = self.history.load_tree(id)?;
            let header = tree.layers()[0].header();
            match header.parents[..] {
                _ if header.branch != branch => {}
                [] => contents.extend(tree.find_file(OBJECT_PATH).map(|file| file.content)),
                [parent, ..] if self.is_visible(parent)? => ids.push(parent),
                _ => {}
            }
        }
        Ok(contents)
    }
}
