//! Writes the files of a scoped clone during its download. A scoped leaf gets a manifest before its blobs.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use weir_format::{Artifact, Id, Kind, Reference};
use weir_gitdir::NewSharedPack;
use weir_history::{GraphNode, History, HistoryError, Repository};
use weir_store::{BlobSubscription, FetchedBlob, Store, SubscriptionOptions};
use weir_worktree::StagedCheckout;

use crate::ApiResult;
use crate::leaf::Session;

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The download waits while files are created. It also waits if staging needs a manifest that is behind its blobs.
const SUBSCRIPTION: SubscriptionOptions = SubscriptionOptions {
    min_entry_count: 0,
    send_timeout: Duration::from_secs(3),
};

/// Which manifest the clone is expected to check out.
#[derive(Clone, Copy)]
pub(crate) enum ExpectedManifest<'a> {
    Revision(Id),
    HeadOf { branch: &'a str },
}

/// What the downloaded blobs become, besides records of the store.
#[derive(Clone, Copy)]
pub(crate) struct Outputs {
    /// The files of a plain tree.
    pub has_files: bool,
    /// A shared git pack.
    pub has_git: bool,
}

/// Runs `download`, and meanwhile stages the expected manifest. Returns `None` if that did not succeed, which leaves
/// the work, or the error, to an ordinary checkout.
pub(crate) fn stage_during_download(
    session: &Session,
    expected: ExpectedManifest<'_>,
    Outputs { has_files, has_git }: Outputs,
    download: impl FnOnce() -> ApiResult<()>,
) -> ApiResult<Option<StagedCheckout>> {
    let repository = Arc::new(IncomingRepository {
        store: session.leaf.node.store().clone(),
        was_downloaded: OnceLock::new(),
    });
    let subscription = repository.store.subscribe_to_blobs(SUBSCRIPTION);
    let root = session.tree_root;
    let (sink, shared_packs) = (&session.sink, &session.leaf.git_packs.shared);
    let stage_files = || {
        let id = repository.wait_for_manifest(expected, &subscription)?;
        let history = History::new(repository.clone());
        let context = weir_worktree::TreeContext::new(&history, sink);
        let mut pack = has_git.then(|| shared_packs.start_pack().ok()).flatten();
        // The update of `.git` packs whatever is missing, and reports any error.
        let receive_blobs = |ids: HashSet<Id>| {
            let pack = &mut pack;
            repository
                .receive_blobs(subscription)
                .map(move |mut blobs| {
                    blobs.retain(|blob| ids.contains(&blob.record.id));
                    let records = blobs.iter().map(|blob| (&blob.record, &blob.content[..]));
                    pack.take_if(|pack| pack.add_blobs(records).is_err());
                    Vec::from_iter(blobs.into_iter().map(|blob| (blob.record.id, blob.content)))
                })
        };
        let result = if has_files {
            StagedCheckout::write(root, context, id, receive_blobs).map(Some)
        } else {
            let tree = history.load_tree(id).ok()?;
            let ids = tree.iterate_files().map(|(_, file)| file.content.id);
            receive_blobs(ids.collect()).for_each(drop);
            Ok(None)
        };
        drop(pack.filter(|_| result.is_ok()).map(NewSharedPack::finish));
        result
            .inspect_err(|error| tracing::info!(%error, "cannot stage the checkout"))
            .ok()?
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new()
            .name("staging".to_owned())
            .spawn_scoped(scope, stage_files);
        let _guard = DownloadGuard(&repository);
        download()?;
        let _ = repository.was_downloaded.set(true);
        Ok(thread.ok().and_then(|thread| thread.join().ok()?))
    })
}

/// Stops the staging thread if the download fails or panics.
struct DownloadGuard<'a>(&'a IncomingRepository);

impl Drop for DownloadGuard<'_> {
    fn drop(&mut self) {
        let _ = self.0.was_downloaded.set(false);
    }
}

/// The store as it will be after the download: a read waits for its artifact, and no manifest is deferred.
struct IncomingRepository {
    store: Store,
    /// Set when the download ends.
    was_downloaded: OnceLock<bool>,
}

impl IncomingRepository {
    /// Returns the blobs of `subscription` in groups, until the download ends.
    fn receive_blobs(
        &self,
        subscription: BlobSubscription,
    ) -> impl Iterator<Item = Vec<FetchedBlob>> {
        std::iter::from_fn(move || {
            loop {
                let was_downloaded = self.was_downloaded.get().copied();
                let timeout = was_downloaded.map_or(POLL_INTERVAL, |_| Duration::ZERO);
                let blobs = subscription.receive_blobs(timeout);
                if blobs.is_some() || was_downloaded.is_some() {
                    return blobs;
                }
            }
        })
    }

    /// Returns the first deferred manifest that fits `expected`: heads arrive before their ancestors. Returns `None`
    /// if the download ends first.
    fn wait_for_manifest(
        &self,
        expected: ExpectedManifest<'_>,
        subscription: &BlobSubscription,
    ) -> Option<Id> {
        let is_expected = |reference: Reference| match expected {
            ExpectedManifest::Revision(id) => reference.id == id,
            ExpectedManifest::HeadOf { branch } => matches!(
                self.store.read_artifact(reference),
                Ok(Some(Artifact::Manifest(manifest))) if manifest.header().branch == branch
            ),
        };
        let mut last_sequence = 0;
        while self.was_downloaded.get().is_none() {
            for deferred in self.store.list_deferred(last_sequence, usize::MAX) {
                if deferred.reference.kind == Kind::Manifest && is_expected(deferred.reference) {
                    return Some(deferred.reference.id);
                }
                last_sequence = deferred.sequence;
            }
            // The scope may lack that manifest, and the download must not wait for it.
            drop(subscription.receive_blobs(POLL_INTERVAL));
        }
        None
    }
}

impl Repository for IncomingRepository {
    fn read_artifact(&self, reference: Reference) -> Result<Artifact, HistoryError> {
        loop {
            match self.was_downloaded.get() {
                Some(false) => return Err(HistoryError::Missing(reference)),
                None if !self.store.contains_artifact(reference)? => {
                    std::thread::sleep(POLL_INTERVAL)
                }
                _ => return Repository::read_artifact(&self.store, reference),
            }
        }
    }

    fn contains_artifact(&self, reference: Reference) -> Result<bool, HistoryError> {
        self.store.contains_artifact(reference)
    }

    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>, HistoryError> {
        let Artifact::Manifest(manifest) = self.read_artifact(Reference::manifest(id))? else {
            return Ok(None);
        };
        let header = manifest.header();
        Ok(Some(GraphNode {
            parents: header.parents.clone(),
            generation: 0,
            has_complete_history: false,
            time_microseconds: header.time_microseconds,
        }))
    }
}
