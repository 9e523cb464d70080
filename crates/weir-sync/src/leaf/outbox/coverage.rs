//! A version vector that covers a prefix of the outbox, so that an audit can skip that prefix.
//!
//! A hub's vector, taken after it has acknowledged some writes or passed an audit of them, names batches that hold
//! them all. So any hub whose vector includes it holds them too, and a hub that was restored to before them does not
//! include it.

use weir_format::codec::{Reader, write_varint};
use weir_format::{FormatError, VersionVector};

use crate::replica::Replica;
use crate::{ConnectionId, Identity, Message};

const METADATA_KEY: &str = "outbox-coverage";
/// The request id of the outbox's [`Message::Pull`]. No request of the leaf's owner reaches it.
pub(crate) const COVERAGE_REQUEST_ID: u64 = u64::MAX;
/// The acknowledged writes after which the vector is taken again, and so about the most that an ordinary audit checks.
const RENEWAL_WRITE_COUNT: u64 = 32;

#[derive(Default)]
pub(crate) struct OutboxCoverage {
    identity: Identity,
    /// A hub whose vector includes `vector` holds every write up to `sequence`.
    sequence: u64,
    vector: VersionVector,
    /// Whether the current hub is known to be such a hub.
    is_confirmed: bool,
    request: Option<(ConnectionId, Purpose)>,
}

#[derive(Clone, Copy)]
enum Purpose {
    Confirmation,
    Renewal { sequence: u64 },
}

impl OutboxCoverage {
    /// Loads the stored coverage of an outbox whose writes up to `acknowledged_sequence` are acknowledged.
    pub(super) fn load(
        replica: &mut Replica,
        identity: Identity,
        acknowledged_sequence: u64,
    ) -> Self {
        let value = replica
            .store
            .get_metadata(&identity.get_metadata_key(METADATA_KEY));
        let mut coverage = value
            .and_then(|value| Self::decode(&value).ok())
            .unwrap_or_default();
        coverage.identity = identity;
        // If the log lost writes, their sequence numbers are used again.
        if coverage.sequence > acknowledged_sequence {
            coverage.sequence = acknowledged_sequence;
            coverage.save(replica);
        }
        coverage
    }

    fn decode(value: &[u8]) -> Result<Self, FormatError> {
        let mut reader = Reader::new(value);
        Ok(Self {
            sequence: reader.read_varint("sequence number")?,
            vector: VersionVector::read_from(&mut reader)?,
            ..Self::default()
        })
    }

    fn save(&self, replica: &mut Replica) {
        let mut value = Vec::new();
        write_varint(&mut value, self.sequence);
        self.vector.write_to(&mut value);
        replica.set_metadata(&self.identity.get_metadata_key(METADATA_KEY), value);
    }

    pub(super) fn reset_hub(&mut self) {
        self.is_confirmed = false;
        self.request = None;
    }

    /// Returns the write up to which the current hub is known to hold all.
    pub(super) fn get_confirmed_sequence(&self) -> u64 {
        if self.is_confirmed { self.sequence } else { 0 }
    }

    /// Asks for the vector of the hub on `connection`, unless it has been compared.
    pub(super) fn request_confirmation(&mut self, replica: &mut Replica, connection: ConnectionId) {
        if self.sequence > 0 && !self.is_confirmed {
            self.request_vector(replica, connection, Purpose::Confirmation);
        }
    }

    /// Asks for a new vector if one is due. The hub on `connection` must hold every write up to `sequence`.
    pub(super) fn request_renewal(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        sequence: u64,
    ) {
        if sequence >= self.sequence + RENEWAL_WRITE_COUNT {
            self.request_vector(replica, connection, Purpose::Renewal { sequence });
        }
    }

    fn request_vector(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        purpose: Purpose,
    ) {
        if self.request.is_none() {
            self.request = Some((connection, purpose));
            let request_id = COVERAGE_REQUEST_ID;
            replica.send(connection, &Message::Pull { request_id });
        }
    }

    pub(crate) fn handle_position(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        vector: VersionVector,
    ) {
        let Some((_, purpose)) = self.request.take_if(|(id, _)| *id == connection) else {
            return;
        };
        match purpose {
            Purpose::Confirmation if vector.includes(&self.vector) => self.is_confirmed = true,
            Purpose::Confirmation => {
                *self = Self {
                    identity: self.identity,
                    ..Self::default()
                }
            }
            Purpose::Renewal { sequence } => {
                self.sequence = sequence;
                self.vector = vector;
                self.save(replica);
            }
        }
    }
}
