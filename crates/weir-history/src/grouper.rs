//! Dividing a sequence of records into writes.

use weir_format::Record;

/// The memory of a record apart from its content.
const RECORD_OVERHEAD_BYTES: usize = 128;

/// Collects records, in order, into groups of bounded size. A larger record is a group by itself.
pub struct RecordGrouper {
    max_content_bytes: usize,
    max_payload_bytes: usize,
    records: Vec<Record>,
    content_bytes: usize,
    payload_bytes: usize,
}

impl RecordGrouper {
    /// The limits are on a group's decoded and on its encoded size.
    pub fn new(max_content_bytes: usize, max_payload_bytes: usize) -> Self {
        RecordGrouper {
            max_content_bytes,
            max_payload_bytes,
            records: Vec::new(),
            content_bytes: 0,
            payload_bytes: 0,
        }
    }

    /// Adds `record`, and returns the previous group if `record` starts a new one.
    pub fn add_record(&mut self, record: Record) -> Option<Vec<Record>> {
        let content_bytes = record.content_length as usize + RECORD_OVERHEAD_BYTES;
        let is_full = self.content_bytes + content_bytes > self.max_content_bytes
            || self.payload_bytes + record.payload.len() > self.max_payload_bytes;
        let group = if is_full { self.take_group() } else { None };
        self.content_bytes += content_bytes;
        self.payload_bytes += record.payload.len();
        self.records.push(record);
        group
    }

    /// Ends the current group, and returns it unless it is empty.
    pub fn take_group(&mut self) -> Option<Vec<Record>> {
        self.content_bytes = 0;
        self.payload_bytes = 0;
        (!self.records.is_empty()).then(|| std::mem::take(&mut self.records))
    }
}

#[cfg(test)]
mod tests {
    use weir_format::Kind;

    use super::*;

    #[test]
    fn group_ends_before_the_record_that_would_exceed_a_limit() {
        let record = Record::from_content(Kind::Blob, vec![0; 1000]).unwrap();
        let payload_bytes = record.payload.len();
        for (max_content_bytes, max_payload_bytes, expected_lengths) in [
            (
                2 * (1000 + RECORD_OVERHEAD_BYTES),
                usize::MAX,
                &[2, 2, 1][..],
            ),
            (usize::MAX, 3 * payload_bytes, &[3, 2]),
            (1, 1, &[1; 5]),
        ] {
            let mut grouper = RecordGrouper::new(max_content_bytes, max_payload_bytes);
            let mut groups: Vec<_> = (0..5)
                .filter_map(|_| grouper.add_record(record.clone()))
                .collect();
            groups.extend(grouper.take_group());
            assert_eq!(
                groups.iter().map(Vec::len).collect::<Vec<_>>(),
                expected_lengths
            );
            assert!(grouper.take_group().is_none());
        }
    }
}
