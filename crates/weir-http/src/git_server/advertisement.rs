//! The refs that a push is shown.
//!
//! git reports success, and sends nothing, for a ref that already has its commit. So it is shown no head that the hubs have
//! lost, as in a restore, or have not acknowledged yet, or that the next push to the branch could overlook.

use std::collections::BTreeMap;

use weir_format::Id;
use weir_git::{Bridge, Service};
use weir_lib::ApiResult;

use super::GitServer;
use super::branch_locks::BranchLocks;
use super::hub_session::HubSession;

/// A repeat hides more heads. Only a branch that other pushes keep moving needs more than one.
const MAX_REPEAT_COUNT: usize = 3;

/// Returns the answer to a push's `GET info/refs`. The leaf of `bridge` has been pulled.
pub(super) fn advertise_to_push(
    server: &GitServer,
    session: &HubSession<'_>,
    bridge: &Bridge<'_>,
) -> ApiResult<Vec<u8>> {
    let heads = server.mirror.list_advertised_heads(bridge)?;
    let mut hidden_ids = session.find_lost_manifests(&heads)?;
    let advertise =
        |hidden_ids: &[Id]| (server.mirror).advertise(bridge, Service::ReceivePack, hidden_ids);
    let mut advertisement = advertise(&hidden_ids)?;
    for _ in 0..MAX_REPEAT_COUNT {
        let hidden_count = hidden_ids.len();
        for id in server.leaf.select_unrecorded_heads(&advertisement.heads)? {
            if !record_head(server, session, bridge, id).unwrap_or(false) {
                hidden_ids.push(id);
            }
        }
        if hidden_ids.len() == hidden_count {
            break;
        }
        advertisement = advertise(&hidden_ids)?;
    }
    server.confirm_local_writes()?;
    Ok(advertisement.body)
}

/// Records the head `id` in the lock of its branch, so that later pushes wait for it. Returns false if another push has
/// replaced it, and fails if one has the lock.
fn record_head(
    server: &GitServer,
    session: &HubSession<'_>,
    bridge: &Bridge<'_>,
    id: Id,
) -> ApiResult<bool> {
    let branch = bridge.history.read_manifest(id)?.header().branch.clone();
    let (locks, earlier_heads) = BranchLocks::try_acquire(session, branch.clone())?;
    let result = (server.leaf.wait_until_visible(&earlier_heads))
        .and_then(|()| Ok(server.mirror.list_advertised_heads(bridge)?.contains(&id)));
    let heads = matches!(result, Ok(true)).then_some((branch, id));
    locks.release(&BTreeMap::from_iter(heads))?;
    result
}
