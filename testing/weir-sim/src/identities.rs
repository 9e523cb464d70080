//! Spreads a leaf's writes over several identities, and checks that each leaves under its own token (I16).

use std::collections::{BTreeMap, BTreeSet};

use weir_format::{Id, parse_records};
use weir_sync::{Identity, Message, Request, Response, SyncError};

use crate::node::NodeIndex;

/// Returns the secret of the token of `identity`, which is also its name.
pub(crate) fn get_token(identity: Identity) -> String {
    format!("tree-{}", identity.0)
}

/// Stands between the workload, which knows one outbox for each leaf, and leaves with `count` further identities.
#[derive(Default)]
pub(crate) struct IdentityRouter {
    count: u32,
    /// The tokens under which each leaf was asked to write each artifact.
    writers: BTreeSet<(NodeIndex, Id, String)>,
    /// The identity that each leaf was last asked to write each artifact as.
    last_writers: BTreeMap<(NodeIndex, Id), Identity>,
    /// The token in the hello of each connection, by its number.
    tokens: BTreeMap<u64, String>,
    /// How many identities have yet to answer each wait for acknowledgements.
    pending_counts: BTreeMap<u64, usize>,
    /// The wait that each request to one identity is a part of.
    parts: BTreeMap<u64, u64>,
}

impl IdentityRouter {
    pub(crate) fn new(count: u32) -> Self {
        Self {
            count,
            ..Self::default()
        }
    }

    pub(crate) fn iterate_identities(&self) -> impl Iterator<Item = Identity> + use<> {
        (1..=self.count).map(Identity)
    }

    /// Returns the requests, with their ids, that the leaf `node_index` gets in place of `request`.
    pub(crate) fn route_request(
        &mut self,
        node_index: NodeIndex,
        request_id: u64,
        request: Request,
    ) -> Vec<(u64, Request)> {
        if self.count == 0 {
            return vec![(request_id, request)];
        }
        let wrap = |identity, request| Request::AsIdentity {
            identity,
            request: Box::new(request),
        };
        let identity = Identity(1 + (request_id % u64::from(self.count)) as u32);
        match &request {
            Request::Write { records } => {
                for record in records.records() {
                    self.writers
                        .insert((node_index, record.id, get_token(identity)));
                    self.last_writers.insert((node_index, record.id), identity);
                }
                vec![(request_id, wrap(identity, request))]
            }
            Request::WaitUntilManifestAcknowledged { id }
                if let Some(&writer) = self.last_writers.get(&(node_index, *id)) =>
            {
                vec![(request_id, wrap(writer, request))]
            }
            Request::WaitUntilAcknowledged | Request::WaitUntilManifestAcknowledged { .. } => {
                self.pending_counts.insert(request_id, self.count as usize);
                let identities = self.iterate_identities();
                Vec::from_iter(identities.map(|identity| {
                    let part_id = request_id | u64::from(identity.0) << 48;
                    self.parts.insert(part_id, request_id);
                    let request = match request {
                        Request::WaitUntilManifestAcknowledged { id } => {
                            Request::WaitUntilManifestAcknowledged { id }
                        }
                        _ => Request::WaitUntilAcknowledged,
                    };
                    (part_id, wrap(identity, request))
                }))
            }
            _ => vec![(request_id, wrap(identity, request))],
        }
    }

    /// Returns the id of the workload's request that the reply to `request_id` ends, if it ends one.
    pub(crate) fn route_reply(
        &mut self,
        request_id: u64,
        result: &Result<Response, SyncError>,
    ) -> Option<u64> {
        let Some(whole_id) = self.parts.remove(&request_id) else {
            return Some(request_id);
        };
        let pending_count = self.pending_counts.get_mut(&whole_id)?;
        *pending_count -= 1;
        (*pending_count == 0 || result.is_err()).then(|| {
            self.pending_counts.remove(&whole_id);
            whole_id
        })
    }

    /// Takes a `message` of the leaf `sender`. Returns an artifact that it pushes under a token that has not written it.
    pub(crate) fn find_foreign_artifact(
        &mut self,
        sender: NodeIndex,
        connection_number: u64,
        message: &Message,
    ) -> Option<Id> {
        match message {
            _ if self.count == 0 => None,
            Message::Hello(hello) => {
                self.tokens.insert(connection_number, hello.token.clone()?);
                None
            }
            Message::Push { records, .. } => {
                let token = self.tokens.get(&connection_number)?;
                let records = parse_records(records.clone()).expect("a leaf sends valid records");
                let mut ids = records.iter().map(|record| record.id);
                ids.find(|&id| !self.writers.contains(&(sender, id, token.clone())))
            }
            _ => None,
        }
    }
}
