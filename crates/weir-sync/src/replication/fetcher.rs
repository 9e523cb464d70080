//! Reading and verifying the replies to [`Message::Fetch`].

use std::collections::HashSet;

use bytes::Bytes;
use weir_format::limits::{MAX_DECODED_BATCH_BYTES, MAX_FETCH_REFERENCE_COUNT};
use weir_format::{
    Artifact, FormatError, Id, Kind, Lane, Manifest, Origin, Record, Reference, encode_records,
};
use weir_protocol::ManifestPatch;
use weir_store::{Store, StoreError, VerifiedRecords};

use crate::job::Output;
use crate::replica::{FetchRequest, Replica};
use crate::{Capabilities, ConnectionId, JobClass, Message};

/// Which pushers a reply names. A hub that has fetched a manifest stores no later push of it, so the reply must say
/// whatever that push would have recorded (journal/design/pushers.md).
#[derive(Clone, Copy)]
pub(crate) enum Attribution {
    /// None, for a receiver that is no hub.
    None,
    /// Those that this hub has recorded, for a peer.
    Recorded,
    /// The connection's own token, for the manifests of the writes of `origin` after `start_sequence`.
    Outbox { origin: Origin, start_sequence: u64 },
}

impl Attribution {
    fn list_pushers(
        self,
        store: &Store,
        records: &[Record],
    ) -> Result<Vec<(Id, String)>, StoreError> {
        let mut pushers = Vec::new();
        for record in records
            .iter()
            .filter(|record| record.kind == Kind::Manifest)
        {
            let text = match self {
                Self::None => None,
                Self::Recorded => store.find_pusher_text(record.id)?,
                Self::Outbox {
                    origin,
                    start_sequence,
                } => store
                    .find_outbox_write(origin, record.id)?
                    .filter(|&sequence| sequence > start_sequence)
                    .map(|_| String::new()),
            };
            pushers.extend(text.map(|text| (record.id, text)));
        }
        Ok(pushers)
    }
}

/// Reads `references` in order until the reply has `budget_bytes`. Returns the records, and how many it searched.
/// A damaged artifact counts as not found.
///
/// So does a deferred manifest if the receiver `is_scoped`: that would exempt its absent parents and show it, and no
/// hub could ever acknowledge a commit on it. So does an artifact that `is_unpublished` by another identity (I16).
fn read_artifacts(
    store: &Store,
    references: &[Reference],
    budget_bytes: usize,
    is_scoped: bool,
    is_unpublished: impl Fn(Id) -> bool,
) -> Result<(Vec<Record>, u64), StoreError> {
    let (mut records, mut total_bytes, mut decoded_bytes, mut searched_count) =
        (Vec::new(), 0, 0, 0);
    for &reference in references {
        let is_withheld =
            is_scoped && reference.kind == Kind::Manifest && !store.is_visible(reference.id)?;
        if !is_withheld
            && !is_unpublished(reference.id)
            && let Some(record) = read_intact_record(store, reference)?
        {
            total_bytes += record.get_encoded_length();
            decoded_bytes += record.content_length as usize;
            if (total_bytes > budget_bytes || decoded_bytes > MAX_DECODED_BATCH_BYTES)
                && !records.is_empty()
            {
                break;
            }
            records.push(record);
        }
        searched_count += 1;
    }
    Ok((records, searched_count))
}

fn read_intact_record(store: &Store, reference: Reference) -> Result<Option<Record>, StoreError> {
    match store.read_whole_record(reference) {
        Err(StoreError::Damaged(_)) => Ok(None),
        result => result,
    }
}

/// Returns the greatest ordinal of the visible manifests among `references`, or 0.
fn find_last_ordinal(store: &Store, references: &[Reference]) -> Result<u64, StoreError> {
    let mut last_ordinal = 0;
    for reference in references {
        if reference.kind == Kind::Manifest
            && let Some(info) = store.get_manifest_info(reference.id)?
        {
            last_ordinal = last_ordinal.max(info.ordinal);
        }
    }
    Ok(last_ordinal)
}

fn apply_patch(store: &Store, patch: &ManifestPatch) -> Result<Manifest, StoreError> {
    let mut bases = Vec::new();
    for &id in &patch.bases {
        let Some(Artifact::Manifest(base)) = store.read_artifact(Reference::manifest(id))? else {
            return Err(StoreError::MissingBase(id));
        };
        bases.push(base);
    }
    Ok(patch.apply(&bases)?)
}

/// Verifies a reply. Only requested artifacts count, so a client with a read token cannot write through it.
pub(super) fn verify_reply(
    store: &Store,
    request: &FetchRequest,
    patches: &[ManifestPatch],
    body: Bytes,
) -> Result<VerifiedRecords, StoreError> {
    // Only a hub is asked for deltas.
    if request.allows_deltas {
        let manifests = patches.iter().map(|patch| apply_patch(store, patch));
        return store.verify_fetched(body, manifests.collect::<Result<_, _>>()?);
    }
    let records = store.verify_body(body)?;
    let requested: HashSet<&Reference> = request.references.iter().collect();
    let is_unexpected =
        |record: &&Record| record.base().is_some() || !requested.contains(&record.reference());
    match records.records().iter().find(is_unexpected) {
        Some(record) => {
            let reason = format!("{} is a delta, or was not requested", record.reference());
            Err(FormatError::malformed("reply to a fetch", reason).into())
        }
        None => Ok(records),
    }
}

/// Answers a fetch of `references`.
pub(crate) fn serve_fetch(
    replica: &mut Replica,
    id: ConnectionId,
    request_id: u64,
    references: Vec<Reference>,
    attribution: Attribution,
) {
    let reference_count = references.len() as u64;
    if let Err(error) =
        FormatError::check_limit("fetch size", reference_count, MAX_FETCH_REFERENCE_COUNT)
    {
        return replica.refuse(id, error.into());
    }
    let budget_bytes = replica.tuning.bulk_threshold_bytes;
    let Some(connection) = replica.connections.get(&id) else {
        return;
    };
    let (is_scoped, identity) = (connection.is_scoped, connection.identity);
    let attribution = match replica.has_capabilities(id, Capabilities::RELEASE_0_6) {
        true => attribution,
        false => Attribution::None,
    };
    let shared = replica.shared.clone();
    if !replica.begin_reply(id) {
        return;
    }
    let read = move |store: &Store| -> Result<Output, StoreError> {
        let (records, searched_count) =
            read_artifacts(store, &references, budget_bytes, is_scoped, |id| {
                shared.is_withheld(id, identity)
            })?;
        let pushers = attribution.list_pushers(store, &records)?;
        let records = encode_records(&records);
        let message = if pushers.is_empty() {
            Message::Artifacts {
                request_id,
                searched_count,
                records,
            }
        } else {
            Message::AttributedArtifacts {
                request_id,
                searched_count,
                pushers,
                records,
            }
        };
        if !is_scoped {
            return Ok(Output::ReplyRead {
                connection: id,
                message,
            });
        }
        Ok(Output::ScopedReplyRead {
            connection: id,
            message,
            last_ordinal: find_last_ordinal(store, &references)?,
        })
    };
    let class = match replica.connections[&id].lane {
        Lane::Small => JobClass::Fetch,
        Lane::Bulk => JobClass::Transfer,
    };
    replica.spawn_requested_job(class, id, move |store| {
        read(store).unwrap_or_else(|error| Output::ReplyRead {
            connection: id,
            message: Message::Refused(error.into()),
        })
    });
}
