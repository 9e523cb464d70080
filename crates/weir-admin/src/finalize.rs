//! `weir cluster finalize`: ends an upgrade, and enables the formats of this release (I18).

use std::path::Path;

use weir_console::context::CommandContext;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_sync::{AdminChange, HubAddress, Release};

use super::bootstrap::repeat_revocations;
use super::directory::ClusterDirectory;
use super::membership::{ClusterView, publish_changes};
use super::revocations::record_membership;
use super::status::ClusterStatus;

/// The record that finalizes a cluster at this release.
pub(super) const FINALIZE_CHANGE: AdminChange = AdminChange::Finalize {
    release: Release::FORMAT,
};

/// Signs the record once every hub runs this release. A repeat pushes it again, which also returns it to hubs that
/// were restored from an earlier backup.
pub(super) fn finalize_cluster(path: &Path, context: &CommandContext) -> ApiResult<ClusterStatus> {
    let cluster = ClusterDirectory::open_locked(path, context)?;
    let membership = ClusterView::fetch(&cluster)?.membership;
    let members = cluster.list_members(&membership);
    if !membership.is_finalized() {
        // An older hub that is still draining could not hand over its data afterwards.
        let draining_hubs = membership
            .list_peers()
            .filter(|hub| membership.is_draining(&hub.name));
        let hubs: Vec<HubAddress> = members.iter().cloned().chain(draining_hubs).collect();
        check_releases(&ClusterStatus::collect_from(&cluster, &hubs)?)?;
    }
    repeat_revocations(&cluster, &membership, context)?;
    publish_changes(&cluster, &members, &[FINALIZE_CHANGE], context)?;
    if let Err(error) = record_membership(&cluster, &membership) {
        context.print_notice(&format!(
            "The directory has no record of the earlier tokens and removals: {error}"
        ));
    }
    ClusterStatus::collect(&cluster)
}

/// Fails unless every hub of `status` has reported this release or a later one.
pub(super) fn check_releases(status: &ClusterStatus) -> ApiResult<()> {
    let older_hubs: Vec<String> = status
        .hubs
        .iter()
        .filter_map(|hub| {
            let release = hub.release.filter(|&release| release < Release::FORMAT)?;
            Some(format!("{} runs {release}", hub.name))
        })
        .collect();
    let subject = format!("cannot finalize the cluster at weir {}", Release::FORMAT);
    if !older_hubs.is_empty() {
        let message = format!("{subject}, because {}", older_hubs.join(", "));
        return Err(ApiError::new(ErrorCode::Incompatible, message)
            .with_hint("install this release there and restart one hub at a time, then run the same command again"));
    }
    match status.hubs.iter().find(|hub| hub.release.is_none()) {
        Some(hub) => {
            let message = format!(
                "{subject} without each hub's release, and {}",
                hub.describe_state()
            );
            Err(
                ApiError::new(ErrorCode::Unavailable, message).with_hint(format!(
                    "start it; if it is lost permanently, run `weir cluster remove-hub {}`",
                    hub.name
                )),
            )
        }
        None => Ok(()),
    }
}
