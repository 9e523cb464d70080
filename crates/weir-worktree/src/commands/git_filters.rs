//! Refuses the files that `git add` would pass through a required clean filter. weir stores files as they are.

use weir_gitdir::settings::GitConfig;

use crate::disk::{Timestamp, hash_path};
use crate::error::IoContext;
use crate::git::query_config;
use crate::open_tree::OpenTree;
use crate::scan::{Candidate, Scope};
use crate::{Error, Result, TreeContext};

/// Fails if one of the `candidates` outside `allowed` has such a filter, and content that no parent or merge gave it.
pub(super) fn check_required_filters(
    tree: &OpenTree,
    context: TreeContext<'_>,
    candidates: &[Candidate],
    allowed: &Scope,
) -> Result<()> {
    let root = &tree.disk.root_path;
    let filters = context
        .caller
        .and_then(|caller| caller.required_filters.clone());
    let filters =
        filters.map_or_else(|| query_config(root, GitConfig::find_required_filters), Ok)?;
    let files = candidates.iter().filter(|file| {
        let mode = file.stat.and_then(|stat| stat.get_mode());
        mode.is_some_and(|mode| mode != weir_format::Mode::Symlink) && !allowed.contains(&file.path)
    });
    let filtered_paths = filters
        .select_paths(root, files.map(|file| &*file.path))
        .at_path("read git's attributes for", root)?;
    let (mut paths, mut filter_name) = (Vec::new(), None);
    for (path, name) in filtered_paths {
        let mut known_files = vec![tree.cache.index().get_file(path)];
        if let Some(merge) = &tree.state().merge {
            known_files.extend(merge.find_result(path, tree.cache.index()));
            for &id in &merge.parents {
                known_files.push(context.history.load_tree(id)?.find_file(path));
            }
        }
        if let Some((file, _)) = hash_path(&mut tree.disk.create_cursor(), path, Timestamp::MIN)?
            && (known_files.iter().flatten()).all(|known| known.content != file.content)
            && *filter_name.get_or_insert_with(|| name.clone()) == name
        {
            paths.push(path.to_vec());
        }
    }
    filter_name.map_or(Ok(()), |name| Err(Error::RequiredFilter(name, paths)))
}
