//! Manifests that only give a branch a head, or close one, since a git ref moves without a commit.

use weir_format::{Id, Manifest, ManifestHeader};
use weir_history::RecordSink;

use crate::commit::REF_EXTENSION;
use crate::{Bridge, Result, skip_ref_manifests};

pub(crate) struct RefManifestWriter<'a> {
    pub bridge: &'a Bridge<'a>,
    pub sink: &'a dyn RecordSink,
}

impl RefManifestWriter<'_> {
    /// Gives `branch` a manifest at the commit `tip` and returns it, and closes the older heads that `tip` descends
    /// from. Any other head stays open: it is work that git lacks. So do `protected_tips`.
    pub(crate) fn advance_branch(
        &self,
        branch: &str,
        tip: Id,
        protected_tips: &[Id],
    ) -> Result<Id> {
        let history = self.bridge.history;
        let mut id = tip;
        if history.read_manifest(tip)?.header().branch != branch {
            let pointer = self.build_manifest(tip, branch, false, 0)?;
            id = pointer.id();
            if !self.bridge.is_visible(id)? {
                self.sink.write_manifest(&pointer)?;
            }
        }
        for head in self.bridge.store.list_heads(Some(branch), true)? {
            if head.id != id
                && !protected_tips.contains(&head.id)
                && history.find_independent_heads(&[skip_ref_manifests(history, head.id)?, tip])?
                    == [tip]
            {
                self.close_head(head.id, branch)?;
            }
        }
        Ok(id)
    }

    /// Gives `branch` an open head at the commit `tip`, if there is one, whatever its ancestry. Closes `old_head` if it
    /// is another open head.
    pub(crate) fn replace_head(
        &self,
        branch: &str,
        old_head: Option<Id>,
        tip: Option<Id>,
    ) -> Result<()> {
        let history = self.bridge.history;
        let heads = self.bridge.store.list_heads(Some(branch), true)?;
        let mut new_head = None;
        for head in &heads {
            if Some(skip_ref_manifests(history, head.id)?) == tip {
                new_head = Some(history.read_manifest(head.id)?);
            }
        }
        let mut offset_microseconds = 0;
        while let (None, Some(tip)) = (&new_head, tip) {
            // An earlier pointer that was closed or continued never becomes a head again.
            let pointer = self.build_manifest(tip, branch, false, offset_microseconds)?;
            if !self.bridge.is_visible(pointer.id())? {
                new_head = Some(pointer);
            }
            offset_microseconds += 1;
        }
        if let Some(manifest) = &new_head {
            self.sink.write_manifest(manifest)?;
        }
        if let Some(old_head) = old_head
            && heads.iter().any(|head| head.id == old_head)
            && new_head.is_none_or(|manifest| manifest.id() != old_head)
        {
            self.close_head(old_head, branch)?;
        }
        Ok(())
    }

    fn close_head(&self, head: Id, branch: &str) -> Result<()> {
        Ok(self
            .sink
            .write_manifest(&self.build_manifest(head, branch, true, 0)?)?)
    }

    /// Returns an empty child of `parent`, whose time is `offset_microseconds` later.
    fn build_manifest(
        &self,
        parent: Id,
        branch: &str,
        closed: bool,
        offset_microseconds: i64,
    ) -> Result<Manifest> {
        let history = self.bridge.history;
        let header = ManifestHeader {
            parents: vec![parent],
            closed,
            branch: branch.to_owned(),
            author: "weir".to_owned(),
            time_microseconds: history.read_manifest(parent)?.header().time_microseconds
                + offset_microseconds,
            message: if closed {
                "Close a head that git has moved past".to_owned()
            } else {
                format!("Point {branch} at a git commit")
            },
            extensions: [(REF_EXTENSION.to_owned(), Vec::new())].into(),
            ..ManifestHeader::default()
        };
        Ok(history.build_manifest(header, Some(parent), [])?)
    }
}
