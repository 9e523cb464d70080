//! Answers [`Message::FindAbsent`], with which a leaf checks that the hubs still hold its writes.

use weir_format::{Kind, Reference};
use weir_store::{Presence, Store};

use super::Replica;
use crate::job::Output;
use crate::{ConnectionId, JobClass, Message};

pub(crate) fn answer_find_absent(
    replica: &mut Replica,
    connection: ConnectionId,
    request_id: u64,
    mut references: Vec<Reference>,
) {
    if replica.begin_reply(connection) {
        replica.spawn_requested_job(JobClass::Fetch, connection, move |store| {
            references.retain(|&reference| !is_known_present(store, reference));
            Output::ReplyRead {
                connection,
                message: Message::Absent {
                    request_id,
                    references,
                },
            }
        });
    }
}

/// After an error the leaf pushes the artifact again, which is always safe.
fn is_known_present(store: &Store, reference: Reference) -> bool {
    if reference.kind == Kind::Manifest {
        store.is_visible(reference.id) == Ok(true)
    } else {
        store.get_presence(reference) == Ok(Presence::Durable)
    }
}
