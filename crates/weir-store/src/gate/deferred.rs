//! One member of the deferred set, and the progress of its scan.

use std::sync::Arc;

use weir_format::Reference;

use super::{Lookup, References, WATCH_WINDOW_SIZE};

/// When and from whom an artifact arrived. The gate only stores these values, for status queries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Arrival {
    /// Seconds since the Unix epoch, by this node's clock.
    pub time_seconds: u64,
    /// The name of the client or hub that sent it.
    pub sender: Arc<str>,
    /// The token that pushed the batch to its first hub, if that is known.
    pub pushed_by: Option<Arc<str>>,
}

/// A durable manifest or chunk list that has not closed, as of the time when the gate returned it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Deferred {
    /// Its position in this node's order of arrival.
    pub sequence: u64,
    /// The manifest or chunk list.
    pub reference: Reference,
    /// When it arrived, and from whom.
    pub arrival: Arrival,
    /// Each of the first `scanned_count` references in scan order is closed, exempt or in `watched`.
    pub(super) scanned_count: u32,
    pub(super) is_scan_complete: bool,
    pub(super) watched: Vec<Reference>,
}

impl Deferred {
    pub(super) fn new(sequence: u64, reference: Reference, arrival: Arrival) -> Self {
        Self {
            sequence,
            reference,
            arrival,
            scanned_count: 0,
            is_scan_complete: false,
            watched: Vec::new(),
        }
    }

    /// Returns every direct reference that is needed and not durable, sorted: what to request.
    ///
    /// A reference that is durable but deferred has an entry of its own. This loads the artifact
    /// only if its watch window does not hold all its missing references.
    pub fn find_absent(&self, lookup: &impl Lookup) -> Vec<Reference> {
        let references = if self.is_scan_complete {
            None
        } else {
            lookup.load_references(self.reference)
        };
        let mut absent = match references {
            Some(references) => references
                .iterate_needed(self.reference.id, lookup)
                .collect(),
            None => self.watched.clone(),
        };
        absent.retain(|&reference| !lookup.is_durable(reference));
        absent.sort_unstable();
        absent.dedup();
        absent
    }

    pub(super) fn can_scan(&self) -> bool {
        !self.is_scan_complete && self.watched.len() < WATCH_WINDOW_SIZE
    }

    /// Restarts the scan, and returns the references that were watched.
    pub(super) fn reset_scan(&mut self) -> Vec<Reference> {
        self.scanned_count = 0;
        self.is_scan_complete = false;
        std::mem::take(&mut self.watched)
    }

    /// Returns the needed references that the scan has not reached.
    pub(super) fn list_unscanned(
        &self,
        references: &References,
        lookup: &impl Lookup,
    ) -> Vec<Reference> {
        let (count, stride) = (references.get_count(), references.get_scan_stride());
        (self.scanned_count as usize..count)
            .filter_map(|position| {
                references.get_needed(position * stride % count, self.reference.id, lookup)
            })
            .collect()
    }

    /// Scans up to `lookup_limit` references, appends to `watched`, and returns how many it scanned.
    pub(super) fn advance_scan(
        &mut self,
        references: &References,
        lookup: &impl Lookup,
        is_complete: impl Fn(Reference) -> bool,
        lookup_limit: usize,
    ) -> usize {
        let (count, stride) = (references.get_count(), references.get_scan_stride());
        let start = self.scanned_count as usize;
        let mut position = start;
        while position < count
            && position - start < lookup_limit
            && self.watched.len() < WATCH_WINDOW_SIZE
        {
            if let Some(reference) =
                references.get_needed(position * stride % count, self.reference.id, lookup)
                && !is_complete(reference)
                && !self.watched.contains(&reference)
            {
                self.watched.push(reference);
            }
            position += 1;
        }
        self.watched.shrink_to_fit();
        self.scanned_count =
            u32::try_from(position).expect("the size limits bound the reference count");
        self.is_scan_complete = position >= count;
        position - start
    }
}
