//! A replica on a memory disk, for the unit tests of the components that use one.

use std::sync::Arc;
use std::time::Duration;

use weir_format::{
    Artifact, Entry, FileState, Id, Kind, Lane, Manifest, ManifestHeader, Mode, Record, Reference,
};
use weir_store::disk::MemoryDisk;
use weir_store::{Published, StoreOptions, StoreWriter, VerifiedRecords};

use super::{Connection, Event, Replica, Role};
use crate::job::Output;
use crate::{Action, BatchHash, BatchIdentity, ConnectionId, FRAME_HEADER_BYTES, Message, Tuning};

/// Returns the replica of a serving hub named `hub-a`.
pub(crate) fn create_hub_replica() -> Replica {
    create_hub_replica_on(MemoryDisk::new(0))
}

pub(crate) fn create_hub_replica_on(disk: MemoryDisk) -> Replica {
    let (writer, _) = StoreWriter::open(Arc::new(disk), StoreOptions::for_leaf()).unwrap();
    let mut replica = Replica::new(
        Duration::ZERO,
        "hub-a",
        "repository".into(),
        0,
        Tuning::default(),
        writer,
    );
    replica.assume_hub_role();
    replica
}

/// Adds an established connection of the small lane.
pub(crate) fn add_connection(replica: &mut Replica, name: &str, role: Role) -> ConnectionId {
    let id = ConnectionId::Inbound(replica.allocate_number());
    let mut connection = Connection::new(replica.now, role);
    connection.capabilities = crate::Capabilities::SUPPORTED;
    connection.release = crate::Release::CURRENT;
    connection.name = name.into();
    replica.connections.insert(id, connection);
    id
}

/// Advances the clock, during which every connection stays responsive.
pub(crate) fn advance_clock(replica: &mut Replica, duration: Duration) {
    replica.now += duration;
    for connection in replica.connections.values_mut() {
        connection.last_receive_time = replica.now;
    }
}

pub(crate) fn verify_blob(replica: &Replica, content: &[u8]) -> VerifiedRecords {
    replica
        .store
        .verify_records(&[Record::from_content(Kind::Blob, content.to_vec()).unwrap()])
        .unwrap()
}

/// Stages a blob in the hub's small-lane stream.
pub(crate) fn append_blob(replica: &mut Replica, content: &[u8]) -> BatchIdentity {
    let origin = replica.get_origins()[Lane::Small];
    let records = verify_blob(replica, content);
    let hash = BatchHash::from_records(records.records());
    BatchIdentity {
        origin,
        sequence: replica.append(origin, records, "writer".into()).unwrap(),
        hash,
    }
}

/// Runs the jobs that have been started, and returns their outputs.
pub(crate) fn run_jobs(replica: &mut Replica) -> Vec<Output> {
    let mut outputs = Vec::new();
    for action in std::mem::take(&mut replica.actions) {
        match action {
            Action::RunJob(job) => outputs.push(job.run().0),
            action => replica.actions.push(action),
        }
    }
    outputs
}

/// Makes everything that is staged durable.
pub(crate) fn flush(replica: &mut Replica) -> Published {
    replica.start_storage_jobs(true);
    for output in run_jobs(replica) {
        match output {
            Output::Flushed(result) => replica.finish_flush(result),
            Output::Maintained(result) => replica.finish_maintenance(result),
            output => panic!("the test has not taken {output:?}"),
        }
    }
    replica.publish(super::storage::Storage::publish_frame);
    match replica.events.pop_back() {
        Some(Event::Published(published)) => published,
        event => panic!("expected a publication, found {event:?}"),
    }
}

/// Returns the messages that have been sent since the last call.
pub(crate) fn take_messages(replica: &mut Replica) -> Vec<(ConnectionId, Message)> {
    let mut messages = Vec::new();
    for action in std::mem::take(&mut replica.actions) {
        match action {
            Action::Send { connection, frames } => messages.push((
                connection,
                Message::decode(&frames.slice(FRAME_HEADER_BYTES..)).unwrap(),
            )),
            action => replica.actions.push(action),
        }
    }
    messages
}

/// Stages a manifest whose only blob is absent, and returns that blob's reference.
pub(crate) fn append_deferred_manifest(
    replica: &mut Replica,
    index: usize,
    sender: &str,
) -> Reference {
    let content = Reference::blob(Id::compute(Kind::Blob, &index.to_le_bytes()));
    let header = ManifestHeader {
        branch: "task".into(),
        ..Default::default()
    };
    let entry = Entry {
        path: b"file",
        file: Some(FileState {
            mode: Mode::File,
            content,
        }),
    };
    let record = Record::from_artifact(&Artifact::Manifest(
        Manifest::build(&header, [entry]).unwrap(),
    ));
    let records = replica.store.verify_records(&[record]).unwrap();
    replica
        .append(replica.get_origins()[Lane::Small], records, sender.into())
        .unwrap();
    content
}
