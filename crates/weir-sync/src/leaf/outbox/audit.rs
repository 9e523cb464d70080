//! Finds the acknowledged writes that the hubs no longer hold, as after their restore from a backup.
//!
//! Hubs can lose a write only while the leaf is disconnected. So on each connection the leaf asks for the artifacts
//! of its latest writes, and goes on backwards until a whole page is present and the hub's vector covers the rest.
//! If that does not happen, it ends with the commits that the leaf made before `weir reclone` replaced its store.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_format::{Id, Kind, Origin, Reference};
use weir_store::{Store, StoreError};

use crate::job::Output;
use crate::leaf::own_commits::load_inherited_commits;
use crate::replica::Replica;
use crate::{ConnectionId, Identity, ListingQuery, Message, Time};

/// A page ends at this many writes, or once it has read this many bytes of them.
const PAGE_WRITE_COUNT: usize = 16;
const PAGE_BYTES: usize = 256 << 10;
/// The inherited commits that one page covers.
const PAGE_COMMIT_COUNT: usize = 1024;

/// One unfinished audit.
pub(super) struct OutboxAudit {
    identity: Identity,
    /// The writes up to this one are those of earlier tokens.
    start_sequence: u64,
    /// It covers the writes up to this one, but for those that were unacknowledged when it began.
    last_sequence: u64,
    unacknowledged: BTreeSet<u64>,
    /// The latest write that no answer has covered.
    next_sequence: u64,
    first_absent_sequence: Option<u64>,
    /// The commits of replaced stores, how many of them answers have covered, and those that were absent.
    inherited_ids: Vec<Id>,
    covered_inherited_count: usize,
    absent_inherited_ids: Vec<Id>,
    /// The examined manifests that the hub shows, each with its write, or 0 if it is inherited.
    present_manifests: Vec<(u64, Id)>,
    /// The earliest examined write that has no manifest.
    first_content_sequence: Option<u64>,
    stage: Stage,
}

/// What the hub lacks.
#[derive(Default)]
pub(super) struct AuditResult {
    /// The writes to push again, in order.
    pub sequences: Vec<u64>,
    pub inherited_ids: Vec<Id>,
    /// The examined manifests that are in neither list.
    pub present_ids: Vec<Id>,
    /// Whether an examined write that has no manifest is not among `sequences`.
    pub has_present_content: bool,
}

enum Stage {
    Idle,
    Reading {
        request_id: u64,
        connection: ConnectionId,
    },
    Asking {
        page: AuditPage,
        send_time: Time,
    },
    /// It waits for the answer to [`OutboxAudit::request_barrier`].
    AwaitingBarrier {
        request_id: u64,
        result: AuditResult,
        send_time: Time,
    },
}

/// Some acknowledged writes, latest first.
#[derive(Debug, Default)]
pub(crate) struct AuditPage {
    request_id: u64,
    /// The earliest write that it covers.
    first_sequence: u64,
    /// The artifacts of each write, or `None` after a read error that may pass. Damaged writes are left out.
    writes: Vec<(u64, Option<Reference>)>,
    /// On a page of inherited commits, those that the leaf shows.
    inherited_ids: Option<Vec<Id>>,
}

impl OutboxAudit {
    /// Returns `None` if no write up to `last_sequence` is acknowledged, and `store` has inherited no commit.
    pub(super) fn new(
        store: &Store,
        identity: Identity,
        start_sequence: u64,
        last_sequence: u64,
        unacknowledged: BTreeSet<u64>,
    ) -> Option<Self> {
        let audit = Self {
            identity,
            start_sequence,
            last_sequence,
            unacknowledged,
            next_sequence: last_sequence,
            first_absent_sequence: None,
            inherited_ids: load_inherited_commits(store, identity),
            covered_inherited_count: 0,
            absent_inherited_ids: Vec::new(),
            present_manifests: Vec::new(),
            first_content_sequence: None,
            stage: Stage::Idle,
        };
        (!audit.list_next_page().is_empty() || !audit.inherited_ids.is_empty()).then_some(audit)
    }

    /// Starts again from the latest write, for another hub.
    pub(super) fn restart(&mut self) {
        self.next_sequence = self.last_sequence;
        self.first_absent_sequence = None;
        self.covered_inherited_count = 0;
        self.absent_inherited_ids.clear();
        self.present_manifests.clear();
        self.first_content_sequence = None;
        self.stage = Stage::Idle;
    }

    /// Whether a request has had no answer for `timeout`. A barrier may wait for bulk data, and has `bulk_timeout`.
    pub(super) fn is_overdue(&self, now: Time, timeout: Duration, bulk_timeout: Duration) -> bool {
        match self.stage {
            Stage::Asking { send_time, .. } => now >= send_time + timeout,
            Stage::AwaitingBarrier { send_time, .. } => now >= send_time + bulk_timeout,
            Stage::Idle | Stage::Reading { .. } => false,
        }
    }

    /// Starts to read the next page for the hub on `connection`, unless one is in progress.
    pub(super) fn advance(&mut self, replica: &mut Replica, connection: ConnectionId) {
        if matches!(self.stage, Stage::Idle) {
            let request_id = replica.allocate_number();
            let sequences = self.list_next_page();
            let uncovered = self.inherited_ids.iter().skip(self.covered_inherited_count);
            let ids: Vec<Id> = uncovered.take(PAGE_COMMIT_COUNT).copied().collect();
            self.stage = Stage::Reading {
                request_id,
                connection,
            };
            let identity = self.identity;
            replica.spawn_job(move |store| {
                Output::AuditPageRead(
                    identity,
                    if sequences.is_empty() {
                        read_inherited_page(store, request_id, ids)
                    } else {
                        read_page(store, identity.get_origin(), request_id, sequences)
                    },
                )
            });
        }
    }

    /// Asks the hub about `page`, unless that was read for an earlier hub.
    pub(super) fn send_page(&mut self, replica: &mut Replica, page: AuditPage) {
        if let Stage::Reading {
            request_id,
            connection,
        } = self.stage
            && request_id == page.request_id
        {
            let inherited_ids = page.inherited_ids.iter().flatten();
            let references = page
                .writes
                .iter()
                .filter_map(|&(_, reference)| reference)
                .chain(inherited_ids.copied().map(Reference::manifest))
                .collect();
            replica.send(
                connection,
                &Message::FindAbsent {
                    request_id,
                    references,
                },
            );
            self.stage = Stage::Asking {
                page,
                send_time: replica.now,
            };
        }
    }

    /// Takes the hub's answer. If that ends the audit, returns what the hub lacks. The hub's
    /// vector covers the writes up to `covered_sequence`.
    pub(super) fn handle_answer(
        &mut self,
        request_id: u64,
        absent: &[Reference],
        covered_sequence: u64,
    ) -> Option<AuditResult> {
        let page = match &self.stage {
            Stage::Asking { page, .. } if page.request_id == request_id => page,
            _ => return None,
        };
        let absent = BTreeSet::from_iter(absent.iter().copied());
        let first_absent_write = page
            .writes
            .iter()
            .rfind(|(_, reference)| reference.is_none_or(|reference| absent.contains(&reference)));
        if let Some(&(sequence, _)) = first_absent_write {
            self.first_absent_sequence = Some(sequence);
        }
        let inherited_ids = page.inherited_ids.iter().flatten();
        let inherited = inherited_ids.map(|&id| (0, Some(Reference::manifest(id))));
        for (sequence, reference) in page.writes.iter().copied().chain(inherited) {
            if let Some(reference) = reference
                && reference.kind == Kind::Manifest
                && !absent.contains(&reference)
            {
                self.present_manifests.push((sequence, reference.id));
            }
        }
        for write in page.writes.chunk_by(|left, right| left.0 == right.0) {
            let mut references = write.iter().filter_map(|&(_, reference)| reference);
            if references.all(|reference| reference.kind != Kind::Manifest) {
                self.first_content_sequence = Some(write[0].0);
            }
        }
        if let Some(ids) = &page.inherited_ids {
            let is_absent = |id: &&Id| absent.contains(&Reference::manifest(**id));
            self.absent_inherited_ids
                .extend(ids.iter().filter(is_absent));
            self.covered_inherited_count += PAGE_COMMIT_COUNT;
        } else {
            self.next_sequence = page.first_sequence - 1;
        }
        // A vector that covers any write was taken after an audit, so it covers the inherited commits too.
        let may_lack_earlier = first_absent_write.is_some()
            || covered_sequence == 0
            || self.next_sequence > covered_sequence;
        let has_earlier = !self.list_next_page().is_empty()
            || self.covered_inherited_count < self.inherited_ids.len();
        if may_lack_earlier && has_earlier {
            self.stage = Stage::Idle;
            return None;
        }
        let first_sequence = self.first_absent_sequence.unwrap_or(self.last_sequence + 1);
        Some(AuditResult {
            sequences: (first_sequence..=self.last_sequence)
                .filter(|sequence| !self.unacknowledged.contains(sequence))
                .collect(),
            inherited_ids: std::mem::take(&mut self.absent_inherited_ids),
            present_ids: (self.present_manifests.drain(..))
                .filter_map(|(sequence, id)| (sequence < first_sequence).then_some(id))
                .collect(),
            has_present_content: (self.first_content_sequence)
                .is_some_and(|sequence| sequence < first_sequence),
        })
    }

    /// Keeps `result` until a second hub has all that the hub on `connection` has now, which any listing waits for.
    pub(super) fn request_barrier(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        result: AuditResult,
    ) {
        let request_id = replica.allocate_number();
        let query = ListingQuery::Ancestors {
            roots: Vec::new(),
            limit: 0,
        };
        replica.send(connection, &Message::List { request_id, query });
        self.stage = Stage::AwaitingBarrier {
            request_id,
            result,
            send_time: replica.now,
        };
    }

    /// Returns the result that has waited for the listing `listing_id`, if any.
    pub(super) fn handle_listing(&mut self, listing_id: u64) -> Option<AuditResult> {
        match &mut self.stage {
            Stage::AwaitingBarrier {
                request_id, result, ..
            } if *request_id == listing_id => Some(std::mem::take(result)),
            _ => None,
        }
    }

    fn list_next_page(&self) -> Vec<u64> {
        (self.start_sequence + 1..=self.next_sequence)
            .rev()
            .filter(|sequence| !self.unacknowledged.contains(sequence))
            .take(PAGE_WRITE_COUNT)
            .collect()
    }
}

fn read_inherited_page(store: &Store, request_id: u64, mut ids: Vec<Id>) -> AuditPage {
    ids.retain(|&id| store.is_visible(id) != Ok(false));
    AuditPage {
        request_id,
        inherited_ids: Some(ids),
        ..AuditPage::default()
    }
}

fn read_page(store: &Store, origin: Origin, request_id: u64, sequences: Vec<u64>) -> AuditPage {
    let mut page = AuditPage {
        request_id,
        ..AuditPage::default()
    };
    let mut read_bytes = 0;
    for sequence in sequences {
        page.first_sequence = sequence;
        match store.read_batch(origin, sequence) {
            Ok(Some(batch)) => {
                read_bytes += batch.body.len();
                let records = batch.parse_records().unwrap_or_default();
                let references = records.iter().rev().map(|record| record.reference());
                page.writes
                    .extend(references.map(|reference| (sequence, Some(reference))));
            }
            Ok(None) | Err(StoreError::Damaged(_) | StoreError::UnreadableBatch { .. }) => {}
            Err(_) => page.writes.push((sequence, None)),
        }
        if read_bytes >= PAGE_BYTES {
            break;
        }
    }
    page
}
