//! Offline verification. It shares the log's scanner with the store, and neither its index nor its gate.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use weir_format::{Artifact, Id, Kind, Origin, Reference};
use weir_os::threads::{get_core_count, map_on_threads};

use crate::chain::reconstruct_artifact;
use crate::checkpoint::{Checkpoint, VisibleTotals};
use crate::damage_report::{DamagedFrame, write_report};
use crate::disk::Disk;
use crate::format_file::require_store;
use crate::log::{EndMarker, Entry, Extent, LogCursor, LogScanner, Part, RecordSummary, Segments};
use crate::store::{SETTLED_LOSS_METADATA_KEY, decode_ranges};
use crate::{LogPosition, ScopeRecord, StoreError};

/// The records that are checked together, unless their summaries reach [`MAX_WINDOW_SUMMARY_BYTES`] first.
const MAX_WINDOW_RECORD_COUNT: usize = 128 << 10;
const MAX_WINDOW_SUMMARY_BYTES: usize = 32 << 20;
/// A window with fewer records and fewer stored bytes than these is checked on the calling thread.
const MIN_PARALLEL_RECORD_COUNT: usize = 4096;
const MIN_PARALLEL_BYTES: u64 = 8 << 20;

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
/// store is open. It uses all cores, and about 100 bytes of memory for each artifact.
pub fn verify_log(disk: &dyn Disk) -> Result<VerifyReport, StoreError> {
    require_store(disk)?;
    // These are read first, so that a running node cannot move them past the end of the scan.
    let state = Checkpoint::read(disk).unwrap_or_default().checkpoint_state;
    let end_position = (state.cursor.position).max(EndMarker::read(disk, false)?.1);
    let segments = Segments::new(disk);
    let mut verifier = LogVerifier::default();
    // A table that grows holds its entries twice meanwhile. If this fails, it grows nevertheless.
    let _ = (verifier.extents).try_reserve((state.blob_count + state.manifest_count) as usize);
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
            for record in entry.get_records() {
                verifier.add_record(record, frame);
            }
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
        verifier.window_summary_bytes += scanned.frame.summary.len();
        if verifier.window.len() >= MAX_WINDOW_RECORD_COUNT
            || verifier.window_summary_bytes >= MAX_WINDOW_SUMMARY_BYTES
        {
            verifier.check_window(&segments)?;
        }
    }
    verifier.check_window(&segments)?;
    if end_position > scanner.cursor.position {
        let mut end = scanner.cursor;
        end.position = end_position;
        verifier.gaps.push(scanner.cursor..end);
    }
    verifier.finish(&segments, scanner.cursor.position)
}

/// A record that is in [`LogVerifier::extents`], and is not checked yet.
struct UncheckedRecord {
    summary: RecordSummary,
    frame: DamagedFrame,
    /// Whether it is its artifact's first.
    is_new: bool,
}

struct CheckedRecord {
    is_readable: bool,
    needs: Needs,
}

/// What a new artifact needs in order to be closed, apart from the blobs that are stored.
#[derive(Default)]
struct Needs {
    references: Vec<Reference>,
    baseline: Option<Id>,
}

#[derive(Default)]
struct LogVerifier {
    window: Vec<UncheckedRecord>,
    window_summary_bytes: usize,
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
    fn add_record(&mut self, record: &RecordSummary, frame: DamagedFrame) {
        let is_new = !self.extents.contains_key(&record.reference);
        if is_new || !record.is_delta {
            self.extents.insert(record.reference, record.extent);
            self.window.push(UncheckedRecord {
                summary: record.clone(),
                frame,
                is_new,
            });
        }
    }

    /// Checks the window's records concurrently, and applies the results in log order.
    fn check_window(&mut self, segments: &Segments<&dyn Disk>) -> Result<(), StoreError> {
        let window = std::mem::take(&mut self.window);
        self.window_summary_bytes = 0;
        let lengths = window.iter().map(|record| record.summary.extent.length);
        let is_parallel = window.len() >= MIN_PARALLEL_RECORD_COUNT
            || lengths.map(u64::from).sum::<u64>() >= MIN_PARALLEL_BYTES;
        let thread_count = if is_parallel { get_core_count() } else { 1 };
        let results = map_on_threads(&window, thread_count, |record| {
            self.check_record(segments, record)
        })?;
        for (record, result) in window.iter().zip(results) {
            let reference = record.summary.reference;
            if result.is_readable {
                self.suspects.remove(&reference);
            } else {
                self.suspects.insert(reference, record.frame);
            }
            if record.is_new {
                self.closure.add(reference, result.needs);
            }
        }
        Ok(())
    }

    fn check_record(
        &self,
        segments: &Segments<&dyn Disk>,
        record: &UncheckedRecord,
    ) -> Result<CheckedRecord, StoreError> {
        let artifact = self.read_artifact(segments, record.summary.reference)?;
        let is_readable = artifact.is_some();
        let copy = (record.summary.copy.as_ref().filter(|_| record.is_new))
            .map(|(_, copy)| copy.decode(&[]))
            .transpose()?;
        // The entries that an outline leaves out are checked too, unless they are damaged.
        let needs = copy.map(|copy| self.list_needs(&artifact.unwrap_or(copy)));
        Ok(CheckedRecord {
            is_readable,
            needs: needs.unwrap_or_default(),
        })
    }

    fn list_needs(&self, artifact: &Artifact) -> Needs {
        let is_needed =
            |needed: &Reference| needed.kind != Kind::Blob || !self.extents.contains_key(needed);
        Needs {
            references: artifact.references().filter(is_needed).collect(),
            baseline: match artifact {
                Artifact::Manifest(manifest) => manifest.header().baseline,
                _ => None,
            },
        }
    }

    fn add_batch(&mut self, origin: Origin, sequence: u64) {
        let (contiguous, later) = self.streams.entry(origin).or_default();
        later.extend((sequence > *contiguous).then_some(sequence));
        while later.remove(&(*contiguous + 1)) {
            *contiguous += 1;
        }
    }

    /// Returns `None` if the artifact is damaged.
    fn read_artifact(
        &self,
        segments: &Segments<&dyn Disk>,
        reference: Reference,
    ) -> Result<Option<Artifact>, StoreError> {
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
            Err(StoreError::Damaged(_)) => Ok(None),
            result => result.map(|reconstruction| Some(reconstruction.artifact)),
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
            if self.read_artifact(segments, reference)?.is_none() {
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
    /// It leaves out blobs, which are closed once they are stored.
    closed: HashSet<Reference>,
    /// For each artifact that is not closed, its missing references, each with whether it may be exempted.
    missing_references: HashMap<Reference, HashMap<Reference, bool>>,
    waiters: HashMap<Reference, Vec<Reference>>,
    exemptions: HashSet<(Id, Id)>,
    totals: VisibleTotals,
}

impl Closure {
    fn add(&mut self, reference: Reference, needs: Needs) {
        let Needs {
            references,
            baseline,
        } = needs;
        let mut missing = HashMap::default();
        for needed in references {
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
            if reference.kind != Kind::Blob {
                self.closed.insert(reference);
            }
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
