//! Resolves the directories of sorted paths, with a lookup only for each component that differs from the last path's.

use weir_format::path::to_path;

use super::nodes::{NodeId, ROOT};

/// It is valid only while no directory above the last path is removed or moved.
#[derive(Default)]
pub(super) struct DirectoryCursor<'a> {
    /// The prefix and the id of each directory above the last path, without the root.
    ancestors: Vec<(&'a [u8], NodeId)>,
}

impl<'a> DirectoryCursor<'a> {
    /// Returns the directory with `prefix`, unless `find_child` returns `None` for a directory and a name on the way.
    pub(super) fn resolve_prefix<E>(
        &mut self,
        prefix: &'a [u8],
        mut find_child: impl FnMut(NodeId, &[u8]) -> Result<Option<NodeId>, E>,
    ) -> Result<Option<NodeId>, E> {
        let is_foreign = |(ancestor, _): &mut (&[u8], NodeId)| !prefix.starts_with(ancestor);
        while self.ancestors.pop_if(is_foreign).is_some() {}
        let (mut resolved, mut id) = self.ancestors.last().copied().unwrap_or((b"", ROOT));
        for component in prefix[resolved.len()..].split_inclusive(|&byte| byte == b'/') {
            let Some(child) = find_child(id, to_path(component))? else {
                return Ok(None);
            };
            (resolved, id) = (&prefix[..resolved.len() + component.len()], child);
            self.ancestors.push((resolved, id));
        }
        Ok(Some(id))
    }
}
