//! The compatibility gate (I18): which records a hub takes before `weir cluster finalize`, and which peers after it.

use weir_protocol::Release;

use super::Hub;
use crate::replica::Role;
use crate::{AdminChange, ErrorCode, SyncError};

impl Hub {
    /// Keeps the releases before the cluster's finalized one out of the data directory. That takes two fsyncs in the
    /// store's life. After a failure, as on a full disk, the next call tries again.
    pub(super) fn mark_store_finalized(&mut self) {
        let release = self.administration.membership.get_finalized_release();
        let store = &self.replica.store;
        if release > self.store_release
            && store.mark_finalized().is_ok()
            && (release < Release::FORMAT || store.exclude_earlier_releases().is_ok())
        {
            self.store_release = release;
        }
    }

    /// Fails if a client may not push `change` yet, because a member may not understand it.
    pub(super) fn check_admin_change(&self, change: &AdminChange) -> Result<(), SyncError> {
        match change {
            &AdminChange::Finalize { release } => self.check_finalization(release),
            _ => self.replica.check_finalized(
                change.get_required_capabilities(),
                "this change of the hubs or tokens",
            ),
        }
    }

    /// Fails if this hub or a connected member is older than `release`. The command checks every member, and this
    /// finds one that was downgraded or added since. Any other is refused when it connects.
    fn check_finalization(&self, release: Release) -> Result<(), SyncError> {
        let membership = &self.administration.membership;
        let members = self.replica.connections.values().filter(|connection| {
            connection.role == Role::Peer && membership.is_member(&connection.name)
        });
        let older_hub = members
            .map(|connection| (&connection.name, connection.release))
            .chain([(&self.replica.name, Release::CURRENT)])
            .find(|&(_, hub_release)| hub_release < release);
        let Some((name, hub_release)) = older_hub else {
            return Ok(());
        };
        let message = format!(
            "cannot finalize the cluster at weir {release}, because {name} runs {hub_release}: upgrade it first"
        );
        Err(SyncError::new(ErrorCode::UnsupportedVersion, message))
    }

    /// Fails if the hub `name`, which runs `release`, is older than the cluster's formats. That hub logs the error.
    pub(super) fn check_peer_release(&self, name: &str, release: Release) -> Result<(), SyncError> {
        let finalized_release = self.administration.membership.get_finalized_release();
        if release >= finalized_release {
            return Ok(());
        }
        let message = format!(
            "the cluster is finalized at weir {finalized_release}, and {name} runs {release}: install \
             {finalized_release} or later on {name}, and restart it. Its data is kept"
        );
        Err(SyncError::new(ErrorCode::UnsupportedVersion, message))
    }

    /// Closes the connections of the hubs that [`Self::check_peer_release`] refuses.
    pub(super) fn disconnect_outdated_peers(&mut self) {
        for id in self.replica.list_connections(|role| *role == Role::Peer) {
            let connection = &self.replica.connections[&id];
            if let Err(error) = self.check_peer_release(&connection.name, connection.release) {
                self.replica.refuse(id, error);
            }
        }
    }
}
