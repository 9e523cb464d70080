//! Checkpoints of the gate, from which a restart continues without loading any artifact.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_format::codec::{Reader, write_bytes, write_reference, write_varint};
use weir_format::{FormatError, Reference};

use super::{Arrival, Deferred, Gate, Task, WATCH_WINDOW_SIZE};

/// The state of a [`Gate`] at one time. It shares its entries with the gate until they change.
#[derive(Debug)]
pub struct GateSnapshot {
    last_sequence: u64,
    deferred: Vec<Arc<Deferred>>,
    /// Closed references whose watchers have not all been notified.
    pending_notifications: Vec<Reference>,
}

impl GateSnapshot {
    /// Encodes the snapshot for [`Gate::restore`]. The caller adds a version and a checksum.
    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        write_varint(&mut output, self.last_sequence);
        write_varint(&mut output, self.deferred.len() as u64);
        for deferred in &self.deferred {
            write_varint(&mut output, deferred.sequence);
            write_reference(&mut output, deferred.reference);
            write_varint(&mut output, deferred.arrival.time_seconds);
            write_bytes(&mut output, deferred.arrival.sender.as_bytes());
            write_varint(&mut output, deferred.scanned_count.into());
            output.push(deferred.is_scan_complete.into());
            write_references(&mut output, &deferred.watched);
        }
        write_references(&mut output, &self.pending_notifications);
        output
    }
}

impl Gate {
    /// Captures the gate, queued work included, at the cost of one pointer copy per entry.
    pub fn snapshot(&self) -> GateSnapshot {
        let pending_notifications = self.tasks.iter().filter_map(|task| match task {
            Task::Notify { reference, .. } => Some(*reference),
            Task::Scan { .. } | Task::FinishScan(_) => None,
        });
        GateSnapshot {
            last_sequence: self.last_sequence,
            deferred: self.deferred.values().cloned().collect(),
            pending_notifications: pending_notifications.collect(),
        }
    }

    /// Decodes a snapshot. The caller then adds every artifact that became durable after it.
    pub fn restore(bytes: &[u8]) -> Result<Self, FormatError> {
        let mut reader = Reader::new(bytes);
        let mut gate = Self {
            last_sequence: reader.read_varint("last deferred sequence")?,
            ..Self::new()
        };
        let mut senders = BTreeSet::new();
        let entries = (0..reader.read_count("deferred count", usize::MAX)?)
            .map(|_| read_deferred(&mut reader, &mut senders).map(Arc::new))
            .collect::<Result<Vec<_>, _>>()?;
        for deferred in &entries {
            let sequence = deferred.sequence;
            for &watched in &deferred.watched {
                gate.watchers.insert(watched, sequence);
            }
            if deferred.watched.is_empty() {
                gate.arrivals.push_back(Task::Scan {
                    sequence,
                    references: None,
                });
            }
        }
        gate.sequences = entries
            .iter()
            .map(|deferred| (deferred.reference, deferred.sequence))
            .collect();
        gate.deferred = entries
            .into_iter()
            .map(|deferred| (deferred.sequence, deferred))
            .collect();
        for reference in read_references(&mut reader, usize::MAX)? {
            gate.queue_notification(reference);
        }
        reader.finish("gate snapshot")?;
        Ok(gate)
    }
}

fn write_references(output: &mut Vec<u8>, references: &[Reference]) {
    write_varint(output, references.len() as u64);
    for &reference in references {
        write_reference(output, reference);
    }
}

fn read_references(reader: &mut Reader<'_>, limit: usize) -> Result<Vec<Reference>, FormatError> {
    let count = reader.read_count("reference count", limit)?;
    let mut references = Vec::with_capacity(count);
    for _ in 0..count {
        references.push(reader.read_reference("watched reference")?);
    }
    Ok(references)
}

fn read_deferred(
    reader: &mut Reader<'_>,
    senders: &mut BTreeSet<Arc<str>>,
) -> Result<Deferred, FormatError> {
    let sequence = reader.read_varint("deferred sequence")?;
    let reference = reader.read_reference("deferred reference")?;
    let time_seconds = reader.read_varint("arrival time")?;
    let name = reader.read_text("sender length", usize::MAX)?;
    let sender = senders.get(name).cloned().unwrap_or_else(|| {
        let sender: Arc<str> = name.into();
        senders.insert(sender.clone());
        sender
    });
    let scanned_count = reader.read_varint("scanned count")?;
    Ok(Deferred {
        sequence,
        reference,
        arrival: Arrival {
            time_seconds,
            sender,
            pushed_by: None,
        },
        scanned_count: FormatError::check_limit("scanned count", scanned_count, u32::MAX as usize)?
            as u32,
        is_scan_complete: reader.read_byte("scan state")? == 1,
        watched: read_references(reader, WATCH_WINDOW_SIZE)?,
    })
}
