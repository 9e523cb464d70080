//! Asks a hub what the update of a `.git` will need, while the checkout writes its files (journal/design/git-history-prefetch.md).
//!
//! The answers go to the store and to the cache of merge bases. The update asks again for whatever is missing.

use std::collections::HashSet;
use std::time::Instant;

use weir_format::Id;
use weir_gitdir::{GitDirectory, is_fork_point, is_landed};
use weir_history::History;
use weir_node::{Connectivity, LeafHandle, PendingRequest};
use weir_sync::{NodeState, Request, Response};

use super::{FETCH_TIMEOUT, Session};

/// The commits of a task that are examined.
const MAX_COMMIT_COUNT: usize = 1000;

impl Session<'_> {
    /// Starts to fetch the history that git shows for the visible manifest `id`, if the tree has a `.git` without it.
    pub(crate) fn prefetch_git_history(&self, id: Id) {
        let leaf = self.leaf;
        if leaf.connectivity != Connectivity::Daemon
            || leaf.node.shared().get_state() != NodeState::Serving
        {
            return;
        }
        let entry = leaf.git_directories.get_entry(self.tree_root);
        let directory = entry.directory.try_lock();
        let Some(boundary_ids) =
            directory.and_then(|directory| directory.as_ref().map(GitDirectory::list_boundary_ids))
        else {
            return;
        };
        let prefetch = Prefetch {
            node: leaf.node.clone(),
            history: leaf.queries.history().clone(),
            deadline: Instant::now() + FETCH_TIMEOUT,
            boundary_ids,
        };
        let builder = std::thread::Builder::new().name("git-prefetch".into());
        // Without a thread the update asks itself.
        let _ = builder.spawn(move || prefetch.fetch_history(id));
    }
}

struct Prefetch {
    node: LeafHandle,
    history: History,
    deadline: Instant,
    boundary_ids: Vec<Id>,
}

impl Prefetch {
    fn is_visible(&self, id: Id) -> bool {
        self.node.store().is_visible(id).unwrap_or(false)
    }

    fn begin_fetch(&self, id: Id) -> Option<PendingRequest> {
        (!self.is_visible(id)).then(|| self.node.begin_request(Request::WaitUntilVisible { id }))
    }

    fn wait_for_response(&self, mut request: PendingRequest) -> Option<Response> {
        request
            .wait(self.deadline.saturating_duration_since(Instant::now()))
            .ok()
    }

    /// Fetches the task of `head_id`, a generation at a time. The questions about each new fork point go out together.
    fn fetch_history(&self, head_id: Id) -> Option<()> {
        let (mut ids, mut seen_ids) = (vec![head_id], HashSet::new());
        let (mut gap_fetches, mut queries) = (Vec::new(), Vec::new());
        while !ids.is_empty() && seen_ids.len() < MAX_COMMIT_COUNT {
            let mut parent_ids = Vec::new();
            for id in ids {
                let manifest = self.history.read_manifest(id).ok()?;
                let header = manifest.header();
                if !is_fork_point(header) {
                    parent_ids.extend(header.parents.iter().filter(|&&id| seen_ids.insert(id)));
                } else if is_landed(header) {
                    gap_fetches.extend(header.parents.first().and_then(|&id| self.begin_fetch(id)));
                    let pairs = self.list_compared_pairs(head_id, id, header.time_microseconds);
                    queries.extend(
                        pairs
                            .into_iter()
                            .filter_map(|heads| self.begin_comparison(heads)),
                    );
                }
            }
            for request in Vec::from_iter(parent_ids.iter().filter_map(|&id| self.begin_fetch(id)))
            {
                self.wait_for_response(request)?;
            }
            ids = parent_ids;
        }
        for (heads, request) in queries {
            if let Some(Response::MergeBases(bases)) = self.wait_for_response(request)
                && bases.iter().all(|&base| self.is_visible(base))
            {
                self.history.known_merge_bases().insert(heads, bases);
            }
        }
        (gap_fetches.into_iter()).try_for_each(|request| self.wait_for_response(request).map(drop))
    }

    /// Returns the landing `fork_id` with its neighbours in time among the boundaries, and `head_id` with a newer one.
    fn list_compared_pairs(&self, head_id: Id, fork_id: Id, fork_time: i64) -> Vec<[Id; 2]> {
        let get_time = |id| {
            Some(
                self.history
                    .repository()
                    .get_graph_node(id)
                    .ok()??
                    .time_microseconds,
            )
        };
        let mut boundaries =
            Vec::from_iter((self.boundary_ids.iter()).filter_map(|&id| Some((get_time(id)?, id))));
        boundaries.sort_unstable();
        let mut pairs = Vec::new();
        if let Err(index) = boundaries.binary_search(&(fork_time, fork_id)) {
            let neighbours = boundaries
                .iter()
                .take(index + 1)
                .skip(index.saturating_sub(1));
            pairs.extend(neighbours.map(|&(_, id)| [id, fork_id]));
        }
        let newest = boundaries
            .last()
            .filter(|&&newest| newest > (fork_time, fork_id) && head_id != fork_id);
        pairs.extend(newest.map(|&(_, id)| [head_id, id]));
        pairs
    }

    /// Asks a hub for the merge bases of `heads`, unless the leaf's own history has them.
    fn begin_comparison(&self, heads: [Id; 2]) -> Option<([Id; 2], PendingRequest)> {
        match self.history.find_nearby_merge_bases(heads[0], heads[1]) {
            Ok(bases) => {
                if matches!(bases[..], [base] if heads.contains(&base)) {
                    self.history.known_merge_bases().insert(heads, bases);
                }
                None
            }
            Err(_) => Some((
                heads,
                self.node
                    .begin_request(Request::FindOptionalMergeBases { heads }),
            )),
        }
    }
}
