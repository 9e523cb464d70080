//! A scoped leaf admits each manifest as it arrives: permanent log records, written before it, exempt its parents past the
//! horizon and keep it from being taken for a head. Its blobs and its baseline are never exempt, so P2 holds in full.

use weir_format::{Artifact, Id, Manifest, Reference};
use weir_store::ScopeRecord;

use super::closure::Target;
use crate::replica::Replica;

pub(crate) fn write_record(replica: &mut Replica, record: ScopeRecord) -> bool {
    replica
        .write_entry(|writer| writer.append_scope_record(record))
        .is_ok()
}

/// Whether `id` is a head on this node. A manifest that cannot be read counts as one, so that a hub is asked about it.
pub(crate) fn is_local_head(replica: &mut Replica, id: Id) -> bool {
    replica.store.is_head(id).unwrap_or_else(|error| {
        replica.stop_if_failed(&error);
        true
    })
}

/// Writes the scope records of a manifest that is about to be appended, together with `siblings`.
pub(super) fn admit_manifest(
    replica: &mut Replica,
    manifest: &Manifest,
    target: Target,
    siblings: &[Artifact],
    is_required: impl Fn(Id) -> bool,
) -> bool {
    let (id, header) = (manifest.id(), manifest.header());
    // A child ends its parent's time as a head, so it must take over even if the hub has newer ones.
    let succeeds_head = |&parent: &Id| {
        matches!(replica.store.get_manifest_info(parent), Ok(Some(info)) if info.branch == header.branch)
            && is_local_head(replica, parent)
    };
    let is_head = target.is_head || header.parents.iter().any(succeeds_head);
    let mut records = vec![if is_head {
        ScopeRecord::RestoreHead(id)
    } else {
        ScopeRecord::SuppressHead(id)
    }];
    let is_past_horizon = |&&parent: &&Id| {
        let reference = Reference::manifest(parent);
        target.get_parent_target().is_none()
            && Some(parent) != header.baseline
            && !is_required(parent)
            && replica.needs_artifact(reference)
            && !siblings
                .iter()
                .any(|sibling| sibling.reference() == reference)
    };
    let exempt_parents = header.parents.iter().filter(is_past_horizon);
    records.extend(exempt_parents.map(|&parent| ScopeRecord::ExemptParent {
        manifest: id,
        parent,
    }));
    records
        .into_iter()
        .all(|record| write_record(replica, record))
}
