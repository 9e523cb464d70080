//! Asks the hub about the damaged artifacts of unacknowledged writes. It may hold one whose acknowledgement was lost,
//! and will then supply the repair, so a push must not fail for it.

use std::collections::BTreeSet;

use weir_format::Reference;

use crate::replica::Replica;
use crate::{ConnectionId, Message};

/// The most references of a [`Message::FindAbsent`].
const MAX_REFERENCE_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct DamageQueries {
    unsent: BTreeSet<Reference>,
    /// The id and the references of the request in flight.
    request: Option<(u64, Vec<Reference>)>,
    absent: BTreeSet<Reference>,
}

impl DamageQueries {
    pub(super) fn queue_reference(&mut self, reference: Reference) {
        self.unsent.insert(reference);
    }

    /// Whether the hub's latest answer about `reference` is that it lacks it.
    pub(super) fn is_absent(&self, reference: Reference) -> bool {
        self.absent.contains(&reference)
    }

    pub(super) fn send_request(&mut self, replica: &mut Replica, connection: ConnectionId) {
        if self.request.is_some() || self.unsent.is_empty() {
            return;
        }
        let request_id = replica.allocate_number();
        let references: Vec<_> = std::iter::from_fn(|| self.unsent.pop_first())
            .take(MAX_REFERENCE_COUNT)
            .collect();
        self.request = Some((request_id, references.clone()));
        replica.send(
            connection,
            &Message::FindAbsent {
                request_id,
                references,
            },
        );
    }

    /// Returns whether `request_id` is that of the request in flight.
    pub(super) fn handle_answer(&mut self, request_id: u64, absent: &[Reference]) -> bool {
        let Some((_, references)) = self.request.take_if(|(id, _)| *id == request_id) else {
            return false;
        };
        for reference in references {
            if absent.contains(&reference) {
                self.absent.insert(reference);
            } else {
                self.absent.remove(&reference);
            }
        }
        true
    }
}
