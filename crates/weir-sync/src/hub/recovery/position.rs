//! The position that a hub records outside its data directory, where it reveals a rollback of the disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::{FormatError, VersionVector};
use weir_protocol::TipPosition;
use weir_store::LogPosition;

use crate::hub::peers::Peers;
use crate::replica::Replica;
use crate::{Action, Hub, Time};

/// The least time between two writes of the position file.
const RECORD_INTERVAL: Duration = Duration::from_secs(1);
/// A file without a header starts with the length of a vector, which is never this large.
const HEADER_MAGIC: [u8; 8] = [0xff; 8];

impl Hub {
    /// Returns the start of a position file whose log is durable up to `log_position`. Its size is fixed, so that
    /// the driver can overwrite it after each flush.
    pub fn encode_position_header(log_position: LogPosition) -> Vec<u8> {
        [HEADER_MAGIC, log_position.to_le_bytes()].concat()
    }

    /// Returns a position file with a header that means the same as `content`, which is `None` for an absent file.
    pub fn add_position_header(content: Option<&[u8]>) -> Bytes {
        let Some(content) = content else {
            return RecordedPosition::default().encode();
        };
        if Self::decode_position_header(content).is_some() {
            return Bytes::copy_from_slice(content);
        }
        match RecordedPosition::decode(content) {
            Ok(position) => position.encode(),
            // It counts as a loss until the hub has recovered.
            Err(_) => Self::encode_position_header(LogPosition::MAX).into(),
        }
    }

    /// Splits the `content` of a position file into its header's log position and the rest, if it has a header.
    pub fn decode_position_header(content: &[u8]) -> Option<(LogPosition, &[u8])> {
        let (position, body) = content.strip_prefix(&HEADER_MAGIC)?.split_first_chunk()?;
        Some((LogPosition::from_le_bytes(*position), body))
    }
}

/// Returns the header, `body`, and a checksum of `body`.
fn encode_file(log_position: LogPosition, body: &[u8]) -> Vec<u8> {
    let header = Hub::encode_position_header(log_position);
    [&header, body, blake3::hash(body).as_bytes()].concat()
}

#[derive(Default)]
pub(super) struct RecordedPosition {
    pub vector: VersionVector,
    pub log_position: LogPosition,
    /// What each peer has announced and this hub holds too. It reveals a rollback of that peer's whole machine.
    pub peer_vectors: BTreeMap<Arc<str>, VersionVector>,
    pub cluster: Option<RecordedCluster>,
}

/// What keeps hubs that have lost their disks from starting as a new cluster.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct RecordedCluster {
    /// The repository id. It is empty in the empty file of a new cluster.
    pub repository: String,
    /// The newest position of a tip, policy or ledger that the hub has known.
    pub last_commit: TipPosition,
    /// The signed changes to the configured hubs and tokens.
    pub hub_records: Vec<Bytes>,
}

impl RecordedCluster {
    /// Returns that part of the bytes of a position file, unless another cluster than `repository` wrote it.
    pub(crate) fn decode(recorded_position: Option<&[u8]>, repository: &str) -> Option<Self> {
        let cluster = RecordedPosition::decode(recorded_position?).ok()?.cluster;
        cluster.filter(|cluster| cluster.repository.is_empty() || cluster.repository == repository)
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        write_bytes(output, self.repository.as_bytes());
        write_varint(output, self.last_commit.epoch);
        write_varint(output, self.last_commit.index);
        for record in &self.hub_records {
            write_bytes(output, record);
        }
    }

    fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let repository = reader.read_text("repository id", usize::MAX)?.to_owned();
        let last_commit = TipPosition {
            epoch: reader.read_varint("epoch")?,
            index: reader.read_varint("log index")?,
        };
        let mut hub_records = Vec::new();
        while !reader.is_empty() {
            let record = reader.read_bytes("hub record", usize::MAX)?;
            hub_records.push(Bytes::copy_from_slice(record));
        }
        Ok(Self {
            repository,
            last_commit,
            hub_records,
        })
    }
}

impl RecordedPosition {
    pub(crate) fn capture(replica: &Replica, peers: &Peers, cluster: &RecordedCluster) -> Self {
        let vector = replica.storage.durable.clone();
        // A batch that only the peer held may be permanently lost after it has recovered from a loss.
        let peer_vectors = peers
            .iter()
            .map(|(name, peer)| (name.clone(), peer.get_announced().intersect(&vector)))
            .collect();
        Self {
            vector,
            log_position: replica.store.get_status().durable_position,
            peer_vectors,
            cluster: Some(cluster.clone()),
        }
    }

    pub(crate) fn encode(&self) -> Bytes {
        let mut output = Vec::new();
        self.vector.write_to(&mut output);
        write_varint(&mut output, self.log_position);
        for (name, vector) in &self.peer_vectors {
            write_bytes(&mut output, name.as_bytes());
            vector.write_to(&mut output);
        }
        if let Some(cluster) = &self.cluster {
            // An empty name ends the peers.
            write_bytes(&mut output, b"");
            cluster.write_to(&mut output);
        }
        encode_file(self.log_position, &output).into()
    }

    /// A file of 0.1.0 ends after the vector, one of 0.2.0 after the log position, and a later one may end after the peers.
    /// One from before 0.5.0 has no header or checksum. An empty file is that of a new cluster, whose configuration lists every hub.
    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        if bytes.is_empty() {
            return Ok(Self {
                cluster: Some(RecordedCluster::default()),
                ..Self::default()
            });
        }
        let Some((header_position, rest)) = Hub::decode_position_header(bytes) else {
            if bytes.len() > HEADER_MAGIC.len() && bytes.starts_with(&[0; HEADER_MAGIC.len()]) {
                return Err(FormatError::malformed(
                    "position file",
                    "it starts with zeros",
                ));
            }
            return Self::decode_body(bytes);
        };
        let mut position = match rest.split_last_chunk() {
            Some((body, checksum)) if blake3::hash(body).as_bytes() == checksum => {
                Self::decode_body(body)?
            }
            // A damaged vector would accuse a peer of a rollback. The header alone reveals this hub's own.
            _ => Self {
                // Builds before the release of 0.5.0 wrote a header and no checksum.
                // The records have signatures. The commit has none, and a wrong one would stop elections.
                cluster: Self::decode_body(rest)
                    .ok()
                    .and_then(|body| body.cluster)
                    .map(|cluster| RecordedCluster {
                        last_commit: TipPosition::default(),
                        ..cluster
                    }),
                ..Self::default()
            },
        };
        position.log_position = position.log_position.max(header_position);
        Ok(position)
    }

    fn decode_body(body: &[u8]) -> Result<Self, FormatError> {
        let reader = &mut Reader::new(body);
        let mut position = Self {
            vector: VersionVector::read_from(reader)?,
            ..Self::default()
        };
        if !reader.is_empty() {
            position.log_position = reader.read_varint("log position")?;
        }
        while !reader.is_empty() {
            match reader.read_text("peer name", usize::MAX)? {
                "" => position.cluster = Some(RecordedCluster::read_from(reader)?),
                name => {
                    let vector = VersionVector::read_from(reader)?;
                    position.peer_vectors.insert(name.into(), vector);
                }
            }
        }
        Ok(position)
    }
}

/// Tells the driver when the position has changed.
#[derive(Default)]
pub(super) struct PositionRecorder {
    recorded: Bytes,
    next_time: Time,
    /// Whether a write is due besides the periodic ones.
    pub is_urgent: bool,
}

impl PositionRecorder {
    pub(crate) fn is_due(&self, now: Time) -> bool {
        self.is_urgent || now >= self.next_time
    }

    pub(crate) fn record(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        cluster: &RecordedCluster,
    ) {
        self.is_urgent = false;
        if replica.now >= self.next_time {
            self.next_time = replica.now + RECORD_INTERVAL;
        }
        let position = RecordedPosition::capture(replica, peers, cluster).encode();
        if position != self.recorded {
            self.recorded = position.clone();
            replica.push_action(Action::RecordPosition(position));
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_format::{Lane, Origin};

    use super::*;

    #[test]
    fn position_files_of_every_release_decode() {
        let vector: VersionVector = [(Origin::from_random(42, Lane::Small), 7)]
            .into_iter()
            .collect();
        let peer_vectors = BTreeMap::from([("hub-b".into(), vector.clone())]);
        let mut bytes = Vec::new();
        vector.write_to(&mut bytes);
        let additions = [Vec::new(), vec![9], [b"\x05hub-b", &bytes[..]].concat()];
        let expected_fields = [
            (0, BTreeMap::new()),
            (9, BTreeMap::new()),
            (9, peer_vectors),
        ];
        for (addition, expected) in additions.into_iter().zip(expected_fields) {
            bytes.extend(addition);
            let position = RecordedPosition::decode(&bytes).unwrap();
            assert_eq!(
                (
                    &position.vector,
                    (position.log_position, position.peer_vectors)
                ),
                (&vector, expected)
            );
        }
        assert_eq!(
            RecordedPosition::decode(&bytes).unwrap().encode(),
            encode_file(9, &bytes)
        );
        assert!(RecordedPosition::decode(&bytes[..bytes.len() - 1]).is_err());
        assert_eq!(RecordedPosition::decode(&bytes).unwrap().cluster, None);

        bytes.extend(b"\0\x02id\x02\x03\x06signed");
        let position = RecordedPosition::decode(&bytes).unwrap();
        let expected = RecordedCluster {
            repository: "id".to_owned(),
            last_commit: TipPosition { epoch: 2, index: 3 },
            hub_records: vec!["signed".into()],
        };
        assert_eq!(RecordedCluster::decode(Some(&bytes), "id"), Some(expected));
        assert_eq!(RecordedCluster::decode(Some(&bytes), "other"), None);
        assert_eq!(position.encode(), encode_file(9, &bytes));
        let without_checksum = [Hub::encode_position_header(9), bytes.clone()].concat();
        assert_eq!(
            RecordedPosition::decode(&without_checksum).unwrap().cluster,
            position.cluster.map(|cluster| RecordedCluster {
                last_commit: TipPosition::default(),
                ..cluster
            })
        );
        assert!(RecordedPosition::decode(&[0; 100]).is_err());
        for (header_position, expected_position) in [(0, 9), (12, 12)] {
            let position = RecordedPosition::decode(&encode_file(header_position, &bytes)).unwrap();
            assert_eq!(position.log_position, expected_position);
        }
    }
}
