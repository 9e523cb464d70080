//! The refs that a push is shown.
//!
//! git reports success, and sends nothing, for a ref that already has its commit. So it is shown no head that the hubs have
//! lost, as in a restore, or have not acknowledged yet, or that the next push to the branch could overlook.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::Id;
use weir_git::{Bridge, Service};
use weir_lib::ApiResult;
use weir_protocol::MAX_LOCK_BRANCH_COUNT;

use super::GitServer;
use super::branch_locks::BranchLocks;
use super::hub_session::HubSession;

/// A repeat hides more heads. Only a branch that other pushes keep moving needs more than one.
const MAX_REPEAT_COUNT: usize = 3;
/// The groups of heads that one listing tries to record. It hides the rest, so that a push in progress of many branches
/// delays no other.
const MAX_ATTEMPT_COUNT: usize = 24;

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
    let mut remaining_attempt_count = MAX_ATTEMPT_COUNT;
    for _ in 0..MAX_REPEAT_COUNT {
        let hidden_count = hidden_ids.len();
        let ids = server.leaf.select_unrecorded_heads(&advertisement.heads)?;
        let mut groups = Vec::from_iter(ids.chunks(MAX_LOCK_BRANCH_COUNT));
        while let Some(ids) = groups.pop() {
            let Some(count) = remaining_attempt_count.checked_sub(1) else {
                hidden_ids.extend(ids);
                continue;
            };
            remaining_attempt_count = count;
            match record_heads(server, session, bridge, ids) {
                Ok(recorded_ids) => {
                    hidden_ids.extend(ids.iter().filter(|id| !recorded_ids.contains(id)))
                }
                // One branch that is locked or forbidden fails the whole request.
                Err(_) if ids.len() > 1 => groups.extend(ids.chunks(ids.len().div_ceil(2))),
                Err(_) => hidden_ids.extend(ids),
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

/// Records the heads `ids` in the locks of their branches, so that later pushes wait for them, and returns those that no
/// other push has replaced. Fails if a push has one of the locks.
fn record_heads(
    server: &GitServer,
    session: &HubSession<'_>,
    bridge: &Bridge<'_>,
    ids: &[Id],
) -> ApiResult<BTreeSet<Id>> {
    let mut heads = Vec::new();
    for &id in ids {
        heads.push((
            bridge.history.read_manifest(id)?.header().branch.clone(),
            id,
        ));
    }
    let branches = BTreeSet::from_iter(heads.iter().map(|(branch, _)| branch.clone()));
    let (locks, earlier_heads) = BranchLocks::try_acquire(session, branches)?;
    let result = (server.leaf.wait_until_visible(&earlier_heads))
        .and_then(|()| Ok(server.mirror.list_advertised_heads(bridge)?));
    let current_ids = BTreeSet::from_iter(result.iter().flatten());
    let heads = BTreeMap::from_iter(heads.into_iter().filter(|(_, id)| current_ids.contains(id)));
    locks.release(&heads)?;
    Ok(heads.into_values().collect())
}
