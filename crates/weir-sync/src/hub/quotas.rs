//! The quota of deferred artifacts for each token. It applies only to pushes: replication is never refused.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::Pusher;
use weir_store::Store;

use super::HubOutput;
use crate::replica::Replica;
use crate::{ErrorCode, SyncError};

#[derive(Default)]
pub(super) struct Quotas {
    exceeded_tokens: BTreeSet<String>,
    is_counting: bool,
}

fn find_exceeded_tokens(store: &Store, max_deferred_count: usize) -> BTreeSet<String> {
    let (mut counts, mut cursor) = (BTreeMap::<String, usize>::new(), 0);
    loop {
        let page = store.list_deferred(cursor, 4096);
        let Some(last) = page.last() else { break };
        cursor = last.sequence;
        for run in page.chunk_by(|first, second| first.arrival.sender == second.arrival.sender) {
            *counts
                .entry(Pusher::parse_name(&run[0].arrival.sender).into_owned())
                .or_default() += run.len();
        }
    }
    counts.retain(|_, count| *count > max_deferred_count);
    counts.into_keys().collect()
}

impl Quotas {
    pub(crate) fn check_sender(&self, replica: &Replica, sender: &str) -> Result<(), SyncError> {
        let token = Pusher::parse_name(sender);
        if !self.exceeded_tokens.contains(&*token) {
            return Ok(());
        }
        let limit = replica.tuning.max_deferred_count_per_token;
        let message = format!(
            "the token {token:?} has more than {limit} deferred manifests: supply what they lack"
        );
        Err(SyncError::new(ErrorCode::QuotaExceeded, message))
    }

    pub(crate) fn begin_count(&mut self, replica: &mut Replica) {
        let limit = replica.tuning.max_deferred_count_per_token;
        if replica.store.get_status().deferred_count <= limit as u64 {
            self.exceeded_tokens.clear();
        } else if !self.is_counting {
            self.is_counting = true;
            replica.spawn_job(move |store| {
                HubOutput::QuotasCounted(find_exceeded_tokens(store, limit)).into()
            });
        }
    }

    pub(crate) fn finish_count(&mut self, exceeded_tokens: BTreeSet<String>) {
        assert!(self.is_counting, "a count finished that had not begun");
        self.is_counting = false;
        self.exceeded_tokens = exceeded_tokens;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixture::{append_deferred_manifest, create_hub_replica, flush};

    #[test]
    fn the_clients_of_a_token_share_its_quota() {
        let mut replica = create_hub_replica();
        for (index, sender) in ["agents/first", "other", "agents/second"]
            .into_iter()
            .enumerate()
        {
            append_deferred_manifest(&mut replica, index, sender);
        }
        flush(&mut replica);
        let quotas = Quotas {
            exceeded_tokens: find_exceeded_tokens(&replica.store, 1),
            is_counting: false,
        };
        assert_eq!(
            quotas
                .check_sender(&replica, "agents/third")
                .unwrap_err()
                .code,
            ErrorCode::QuotaExceeded
        );
        assert_eq!(quotas.check_sender(&replica, "other"), Ok(()));
    }
}
