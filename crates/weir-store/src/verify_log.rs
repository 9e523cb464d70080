//! Offline verification. It shares the log's scanner with the store, and neither its index nor its gate.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use weir_format::{Artifact, Id, Kind, Origin, Reference};

use crate::chain::reconstruct_artifact;
use crate::checkpoint::{Checkpoint, VisibleTotals};
use crate::damage_report::{DamagedFrame, write_report};
use crate::disk::Disk;
use crate::format_file::require_store;
use crate::log::{EndMarker, Entry, Extent, LogCursor, LogScanner, Part, RecordSummary, Segments};
use crate::store::{SETTLED_LOSS_METADATA_KEY, decode_ranges};
use crate::{LogPosition, ScopeRecord, StoreError};

/// The result of [`verify_log`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifyReport {
    /// Distinct artifacts of every kind.
    pub artifact_count: u64,
    /// Manifests that have all their references.
    pub visible_count: u64,
    /// As [`crate::StoreStatus::visible_digest`].
    pub visible_digest: [u8; 32],
    /// Manifests that lack a reference.
    pub deferred_count: u64,
    /// The position after the last frame.
    pub log_position: LogPosition,
    /// The size of the frames, or `None` if some are lost.
    pub log_bytes: Option<u64>,
    /// One sentence for each violation. The store is sound if there is none.
    pub violations: Vec<String>,
    damaged_frames: Vec<DamagedFrame>,
}

impl VerifyReport {
    /// Leaves a file on `disk`, from which the store's node learns of the violations at its next scrub step or start.
    /// It then repairs them as it does any damage.
    pub fn request_repair(&self, disk: &dyn Disk) -> Result<(), StoreError> {
        write_report(disk, &self.damaged_frames)
            .map_err(|error| StoreError::from_io("write the damage report", &error))
    }
}

/// Rehashes every artifact and recomputes the closure from the log alone. It writes nothing, and may run while the
/// store is open. It needs about 170 bytes of memory for each artifact.
pub fn verify_log(disk: &dyn Disk) -> Result<VerifyReport, StoreError> {
    require_store(disk)?;
    // These are read first, so that a running node cannot move them past the end of the scan.
    let end_position = Checkpoint::read(disk)
        .map_or(0, |checkpoint| checkpoint.checkpoint_state.cursor.position)
        .max(EndMarker::read(disk, false)?.1);
    let segments = Segments::new(disk);
    let mut verifier = LogVerifier::default();
    let mut scanner = LogScanner::new(&segments, LogCursor::START);
    loop {
        let expected = scanner.cursor;
        let scanned = scanner.read_next()?;
        let start = scanned
            .as_ref()
            .map_or(scanner.cursor, |scanned| scanned.frame.header.start);
        if start.position > expected.position {
            verifier.gaps.push(expected..start);
        }
        let Some(scanned) = scanned else { break };
        let frame = DamagedFrame {
            start,
            log_bytes: scanned.frame.header.get_extent(Part::Log).length,
        };
        verifier.log_bytes += u64::from(frame.log_bytes);
        for entry in scanned.frame.parse_entries()? {
            entry
                .get_records()
                .iter()
                .try_for_each(|record| verifier.add_record(&segments, record, frame))?;
            match entry {
                Entry::Batch {
                    origin, sequence, ..
                } => verifier.add_batch(origin, sequence),
                Entry::Scope(ScopeRecord::ExemptParent { manifest, parent }) => {
                    verifier.closure.exempt(manifest, parent)
                }
                Entry::Metadata { key, value } if key == SETTLED_LOSS_METADATA_KEY => {
                    verifier.settled_ranges = decode_ranges(&value);
                }
                Entry::Scope(_) | Entry::Metadata { .. } => {}
            }
        }
    }
    if end_position > scanner.cursor.position {
        let mut end = scanner.cursor;
        end.position = end_position;
        verifier.gaps.push(scanner.cursor..end);
    }
    verifier.finish(&segments, scanner.cursor.position)
}

#[derive(Default)]
struct LogVerifier {
    /// The record that a store uses for each artifact.
    extents: HashMap<Reference, Extent>,
    /// The artifacts whose record in `extents` failed, with its frame. A later repair of a base may make them readable.
    suspects: BTreeMap<Reference, DamagedFrame>,
    /// Where both files have lost frames, and the positions of those that the node has replaced.
    gaps: Vec<Range<LogCursor>>,
    settled_ranges: Vec<Range<LogPosition>>,
    log_bytes: u64,
    /// For each origin, the end of its contiguous prefix and the sequence numbers past a gap.
    streams: BTreeMap<Origin, (u64, BTreeSet<u64>)>,
    closure: Closure,
}

impl LogVerifier {
    fn add_record(
        &mut self,
        segments: &Segments<&dyn Disk>,
        record: &RecordSummary,
        frame: DamagedFrame,
    ) -> Result<(), StoreError> {
        let reference = record.reference;
        let is_new = !self.extents.contains_key(&reference);
        if is_new || !record.is_delta {
            self.extents.insert(reference, record.extent);
            if self.is_readable(segments, reference)? {
                self.suspects.remove(&reference);
            } else {
                self.suspects.insert(reference, frame);
            }
        }
        if is_new {
            let artifact = record
                .copy
                .as_ref()
                .map(|(_, copy)| copy.decode(&[]))
                .transpose()?;
            // The entries that an outline leaves out are checked too, unless they are damaged.
            let artifact = if record.is_outlined() && !self.suspects.contains_key(&reference) {
                Some(
                    segments
                        .read_record(reference, Part::Log, record.extent)?
                        .decode(&[])?,
                )
            } else {
                artifact
            };
            self.closure.add(reference, artifact);
        }
        Ok(())
    }

    fn add_batch(&mut self, origin: Origin, sequence: u64) {
        let (contiguous, later) = self.streams.entry(origin).or_default();
        later.extend((sequence > *contiguous).then_some(sequence));
        while later.remove(&(*contiguous + 1)) {
            *contiguous += 1;
        }
    }

    fn is_readable(
        &self,
        segments: &Segments<&dyn Disk>,
        reference: Reference,
    ) -> Result<bool, StoreError> {
        let load_record = |reference| {
            let extent = self
                .extents
                .get(&reference)
                .ok_or(StoreError::Damaged(reference))?;
            segments.read_record(reference, Part::Log, *extent)
        };
        let result = load_record(reference).and_then(|record| {
            reconstruct_artifact(record, None, |base| load_record(base).map(Some))
        });
        match result {
            Err(StoreError::Damaged(_)) => Ok(false),
            result => result.map(|_| true),
        }
    }

    fn finish(
        self,
        segments: &Segments<&dyn Disk>,
        log_position: LogPosition,
    ) -> Result<VerifyReport, StoreError> {
        let log_bytes = self.gaps.is_empty().then_some(self.log_bytes);
        let mut violations = Vec::new();
        let mut damaged_frames = Vec::new();
        for (&reference, &frame) in &self.suspects {
            if !self.is_readable(segments, reference)? {
                violations.push(format!("the stored copy of {reference} is damaged"));
                damaged_frames.push(frame);
            }
        }
        for Range { start, end } in self.gaps {
            let is_settled = self
                .settled_ranges
                .iter()
                .any(|range| range.start <= start.position && end.position <= range.end);
            if !is_settled {
                violations.push(format!(
                    "log entries {} to {} are lost",
                    start.position + 1,
                    end.position
                ));
                damaged_frames.push(DamagedFrame {
                    start,
                    log_bytes: 0,
                });
            }
        }
        damaged_frames.sort_by_key(|frame| frame.start.position);
        damaged_frames.dedup();
        for (origin, (contiguous, later)) in &self.streams {
            // No peer can replace a batch of the outbox, so only its lost frame is reported.
            if !later.is_empty() && (origin.is_replicated() || log_bytes.is_some()) {
                violations.push(format!(
                    "batch {} of origin {origin} is lost",
                    contiguous + 1
                ));
            }
        }
        let Closure {
            totals,
            missing_references,
            ..
        } = self.closure;
        Ok(VerifyReport {
            log_position,
            log_bytes,
            artifact_count: self.extents.len() as u64,
            visible_count: totals.count,
            visible_digest: totals.digest,
            deferred_count: missing_references
                .keys()
                .filter(|reference| reference.kind == Kind::Manifest)
                .count() as u64,
            violations,
            damaged_frames,
        })
    }
}

/// The closed set, by a reverse index of every missing reference.
#[derive(Default)]
struct Closure {
    closed: HashSet<Reference>,
    /// For each artifact that is not closed, its missing references, each with whether it may be exempted.
    missing_references: HashMap<Reference, HashMap<Reference, bool>>,
    waiters: HashMap<Reference, Vec<Reference>>,
    exemptions: HashSet<(Id, Id)>,
    totals: VisibleTotals,
}

impl Closure {
    fn add(&mut self, reference: Reference, artifact: Option<Artifact>) {
        let baseline = match &artifact {
            Some(Artifact::Manifest(manifest)) => manifest.header().baseline,
            _ => None,
        };
        let mut missing = HashMap::default();
        for needed in artifact.iter().flat_map(Artifact::references) {
            let is_exemptible = needed.kind == Kind::Manifest && Some(needed.id) != baseline;
            let is_exempt = is_exemptible && self.exemptions.contains(&(reference.id, needed.id));
            if !is_exempt
                && !self.closed.contains(&needed)
                && missing.insert(needed, is_exemptible).is_none()
            {
                self.waiters.entry(needed).or_default().push(reference);
            }
        }
        if missing.is_empty() {
            self.close(reference);
        } else {
            self.missing_references.insert(reference, missing);
        }
    }

    fn exempt(&mut self, manifest: Id, parent: Id) {
        self.exemptions.insert((manifest, parent));
        let (manifest, parent) = (Reference::manifest(manifest), Reference::manifest(parent));
        let is_exemptible = self
            .missing_references
            .get(&manifest)
            .and_then(|missing| missing.get(&parent))
            == Some(&true);
        if is_exemptible && self.resolve_reference(manifest, parent) {
            self.close(manifest);
        }
    }

    /// Returns whether `needed` was the last missing reference of `waiter`.
    fn resolve_reference(&mut self, waiter: Reference, needed: Reference) -> bool {
        let is_complete = self
            .missing_references
            .get_mut(&waiter)
            .is_some_and(|missing| {
                missing.remove(&needed);
                missing.is_empty()
            });
        is_complete && self.missing_references.remove(&waiter).is_some()
    }

    fn close(&mut self, reference: Reference) {
        let mut pending = vec![reference];
        while let Some(reference) = pending.pop() {
            self.closed.insert(reference);
            if reference.kind == Kind::Manifest {
                self.totals.add_manifest(reference.id);
            }
            let waiters = self.waiters.remove(&reference).unwrap_or_default();
            pending.extend(
                waiters
                    .into_iter()
                    .filter(|&waiter| self.resolve_reference(waiter, reference)),
            );
        }
    }
}
