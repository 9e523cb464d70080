//! Passes each local request of a [`Leaf`] to the component that answers it.

use weir_format::Origin;
use weir_store::StoreError;

use super::{Leaf, own_commits};
use crate::ancestry_query::AncestryQuery;
use crate::tips::show_hidden_tags;
use crate::{ErrorCode, Identity, Request, Response, SyncError};

impl Leaf {
    pub(super) fn handle_request(&mut self, request_id: u64, identity: Identity, request: Request) {
        if let Some(scope) = &mut self.scope {
            scope.record_request(self.replica.now);
        }
        match (request, &mut self.scope) {
            (Request::AsIdentity { identity, request }, _) => {
                match self.identities.record_use(self.replica.now, identity) {
                    Ok(()) => self.handle_request(request_id, identity, *request),
                    Err(error) => self.replica.reply(request_id, Err(error)),
                }
            }
            (Request::AddIdentity { token }, _) => {
                self.outbox.begin_tracking(&self.replica);
                let identity = self.identities.add(&mut self.replica, token);
                let result = identity
                    .map(Response::Identity)
                    .ok_or_else(|| self.get_write_error());
                self.replica.reply(request_id, result)
            }
            (Request::RemoveIdentity { identity }, _) => {
                match (self.identities).remove(&mut self.replica, &mut self.branches, identity) {
                    Ok(()) => self.replica.request_flush(request_id),
                    Err(error) => self.replica.reply(request_id, Err(error)),
                }
            }
            (Request::ReplaceToken { token }, _) if identity != Identity::LEAF => {
                (self.identities).replace_token(
                    &mut self.replica,
                    &mut self.branches,
                    identity,
                    token,
                );
                self.replica.reply(request_id, Ok(Response::Done))
            }
            (Request::Connect, _) if identity != Identity::LEAF => {
                (self.identities).connect(&mut self.replica, identity, request_id)
            }
            (Request::WaitUntilPublished { id }, _) => {
                self.withheld.add_waiter(request_id, identity, id)
            }
            (Request::Write { records }, _) => {
                let manifest_ids = self.use_outbox(identity, |outbox, replica, is_hub_serving| {
                    outbox.write(replica, request_id, records, is_hub_serving)
                });
                if let Some(scope) = &mut self.scope {
                    scope.record_write(manifest_ids.unwrap_or_default());
                }
            }
            (Request::WaitUntilAcknowledged, _) => {
                self.use_outbox(identity, |outbox, replica, _| {
                    outbox.add_waiter(replica, request_id, None)
                });
            }
            (Request::WaitUntilManifestAcknowledged { id }, _) => {
                self.use_outbox(identity, |outbox, replica, _| {
                    outbox.add_waiter(replica, request_id, Some(id))
                });
            }
            (Request::ListUnresolvableCommits, _) => {
                self.use_outbox(identity, |outbox, replica, _| {
                    replica.reply(
                        request_id,
                        Ok(Response::Commits(outbox.list_abandoned_commits())),
                    )
                });
            }
            (Request::ListUnacknowledgedCommits, _) => {
                self.use_outbox(identity, |outbox, replica, _| {
                    let ids = outbox.list_unacknowledged_commits(&replica.store);
                    replica.reply(request_id, Ok(Response::Commits(ids)))
                });
            }
            (Request::ListUnacknowledgedWrites, _) => {
                self.use_outbox(identity, |outbox, replica, _| {
                    replica.reply(
                        request_id,
                        Ok(Response::Writes(outbox.list_unacknowledged())),
                    )
                });
            }
            (Request::InheritWrite { identity, records }, _) => {
                let sender = self.replica.name.clone();
                match self.replica.append(identity.get_origin(), records, sender) {
                    Ok(_) => self.replica.request_flush(request_id),
                    Err(error) => self.replica.reply(request_id, Err(error)),
                }
            }
            (Request::InheritContents { records }, _) => {
                let result = self.replica.append(Origin::LOCAL, records, "".into());
                self.replica
                    .reply(request_id, result.map(|_| Response::Done))
            }
            (
                Request::InheritCommits {
                    ids,
                    sandbox_commits,
                },
                _,
            ) => {
                if own_commits::save_inherited_commits(&mut self.replica, &ids, &sandbox_commits) {
                    self.replica.request_flush(request_id)
                } else {
                    self.replica.reply(request_id, Err(self.get_write_error()))
                }
            }
            (Request::InheritScopeRecord { record }, _) => {
                let result =
                    (self.replica).write_entry(|writer| writer.append_scope_record(record));
                self.replica
                    .reply(request_id, result.map(|_| Response::Done))
            }
            (Request::FindAbsentManifests { ids }, _) => {
                self.absence_queries.add_request(request_id, ids)
            }
            (Request::ShowHiddenTags, _) => match show_hidden_tags(&mut self.replica) {
                Ok(()) => self.replica.request_flush(request_id),
                Err(error) => self.replica.reply(request_id, Err(error)),
            },
            (Request::Pull, None) => self.pulls.begin(request_id),
            (Request::Pull, Some(scope)) => scope.begin_pull(&mut self.replica, request_id),
            (Request::WaitUntilVisible { id }, scope) => {
                if self.replica.wait_until_visible(request_id, id) {
                    match scope {
                        Some(scope) => scope.fetch_manifest(self.replica.now, id),
                        None => self.overdue.add_awaited(self.replica.now, id),
                    }
                }
            }
            (Request::WidenScope { scope: addition }, Some(scope)) => {
                scope.widen(&mut self.replica, request_id, addition)
            }
            (Request::WidenScope { .. } | Request::Flush, _) => {
                self.replica.request_flush(request_id)
            }
            (Request::Branch(request), _) => {
                self.branches.begin_request(request_id, identity, request)
            }
            (Request::FetchBranch { branch }, Some(scope))
                if !scope.follows_tip(self.branches.tips(), &branch)
                    && weir_protocol::Companion::parse_record_name(&branch).is_none() =>
            {
                scope.begin_lookup(request_id, branch)
            }
            (Request::FetchBranch { branch }, _) => {
                self.branches.reply_when_newest_shown(request_id, &branch)
            }
            (Request::ListBranchRecords { branch }, _) => {
                let mut records = match branch {
                    Some(branch) => {
                        Vec::from_iter(self.branches.tips().get_newest(&branch).cloned())
                    }
                    None => {
                        let mut records = self.branches.tips().list_newest();
                        records.retain(|record| !record.is_companion());
                        records
                    }
                };
                records.retain(|record| record.get_ledger_head().is_none());
                self.replica
                    .reply(request_id, Ok(Response::BranchRecords(records)));
            }
            (Request::FindMergeBases { heads }, Some(scope)) => {
                let question = AncestryQuery::compare_heads(heads);
                (scope.merge_bases).begin_request(&mut self.replica, request_id, question, false)
            }
            (Request::FindOptionalMergeBases { heads }, Some(scope)) => {
                let question = AncestryQuery::compare_heads(heads);
                (scope.merge_bases).begin_request(&mut self.replica, request_id, question, true)
            }
            (Request::FindNearestTag { id, tag_page }, Some(scope)) => {
                let question = AncestryQuery::NearestTag { id, tag_page };
                (scope.merge_bases).begin_request(&mut self.replica, request_id, question, true)
            }
            (
                Request::Push { .. }
                | Request::Connect
                | Request::ReplaceToken { .. }
                | Request::SendDeferredLandings { .. }
                | Request::ReceiveDeferredLandings
                | Request::FindMergeBases { .. }
                | Request::FindNearestTag { .. }
                | Request::FindOptionalMergeBases { .. },
                _,
            ) => {
                let error = SyncError::new(
                    ErrorCode::InvalidInput,
                    "this leaf does not take the request",
                );
                self.replica.reply(request_id, Err(error));
            }
        }
    }

    /// Returns why a value of the metadata could not be staged.
    fn get_write_error(&self) -> SyncError {
        let error = self.replica.storage.get_fault_error();
        error.unwrap_or_else(|| StoreError::DiskFull.into())
    }
}
