//! Properties of the parsers of consensus messages and of the tip log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir_consensus::{
    BranchChange, Consensus, Host, LOG_FILE_NAME, Membership, Options, Output, Role, Tuning,
    get_message_kind,
};
use weir_format::Id;
use weir_format::codec::{Reader, write_bytes};
use weir_protocol::{BranchRecord, BranchState};
use weir_store::StoreError;
use weir_store::disk::{Disk, MemoryDisk};

const HUB_NAMES: [&str; 3] = ["hub-1", "hub-2", "hub-3"];
const FRAME_HEADER_BYTES: usize = 12;

/// A store in which every manifest is visible.
struct CompleteStore;

impl Host for CompleteStore {
    fn is_visible(&self, _manifest: Id) -> Result<bool, StoreError> {
        Ok(true)
    }

    fn list_stored_records(&self) -> Vec<BranchRecord> {
        Vec::new()
    }
}

fn open_hub(index: usize, disk: &MemoryDisk, seed: u64) -> std::io::Result<Consensus> {
    let tuning = Tuning {
        compaction_entry_count: 2,
        log_file_bytes: 1024,
        ..Tuning::default()
    };
    let options = Options {
        name: HUB_NAMES[index].to_owned(),
        seed,
        tuning,
    };
    let mut hub = Consensus::open(Duration::ZERO, options, Arc::new(disk.clone()))?;
    hub.set_membership(Membership {
        members: HUB_NAMES.map(str::to_owned).into(),
        min_epoch: 1_800_000_000_000,
        ..Membership::default()
    });
    hub.set_serving(true);
    Ok(hub)
}

/// Polls `hub` and runs its flush. Returns the receiver and the payload of each message, all of which must parse.
fn poll_hub(hub: &mut Consensus, now: Duration) -> Vec<(String, Vec<u8>)> {
    let (mut outputs, mut messages) = (Vec::new(), Vec::new());
    hub.poll(now, &CompleteStore, &mut outputs)
        .expect("the store never fails");
    for output in outputs {
        match output {
            Output::Send { to, payload, .. } => {
                get_message_kind(&payload).expect("a hub sends valid messages");
                messages.push((to, payload.to_vec()));
            }
            Output::Flush(job) => hub.finish_flush(now, job.run()),
            _ => {}
        }
    }
    messages
}

/// `input` is a payload. A new hub accepts exactly the payloads that parse, and goes on running.
pub(crate) fn check_message(input: &[u8]) -> bool {
    let is_valid = get_message_kind(input).is_ok();
    let mut hub = open_hub(0, &MemoryDisk::new(0), 0).expect("an empty disk opens");
    assert_eq!(
        hub.handle_message(Duration::ZERO, HUB_NAMES[1], input)
            .is_ok(),
        is_valid
    );
    poll_hub(&mut hub, Duration::ZERO);
    is_valid
}

/// `input` is the payloads of a log's frames, each after its length. They get valid checksums, which a fuzzer cannot
/// forge. A hub refuses the file, or runs on it and then opens it again.
pub(crate) fn check_log(input: &[u8]) -> bool {
    let (mut reader, mut content) = (Reader::new(input), Vec::new());
    while let Ok(payload) = reader.read_bytes("frame", input.len()) {
        let (length, checksum) = (payload.len() as u32, crc32fast::hash(payload));
        let fields = [length.into(), checksum.into(), content.len() as u64];
        let header = [
            length,
            checksum,
            crc32fast::hash(fields.map(u64::to_le_bytes).as_flattened()),
        ];
        content.extend(header.map(u32::to_le_bytes).as_flattened());
        content.extend(payload);
    }
    let disk = MemoryDisk::new(0);
    disk.create(LOG_FILE_NAME)
        .and_then(|file| file.write_all_at(&content, 0))
        .expect("the disk has no faults");
    let Ok(mut hub) = open_hub(0, &disk, 0) else {
        return false;
    };
    let is_accepted = hub.get_status().role != Role::Joining;
    poll_hub(&mut hub, Duration::from_secs(1));
    let reopened = open_hub(0, &disk, 1).expect("the log opened before");
    assert_eq!(
        reopened.get_status().last_index,
        hub.get_status().last_index
    );
    is_accepted
}

/// Runs a group that forms, commits tips, and restarts a hub that then needs a snapshot. Calls `record_step` with each
/// payload and with the first hub's disk.
fn run_group(mut record_step: impl FnMut(&[u8], &MemoryDisk)) {
    let disks = [0, 1, 2].map(MemoryDisk::new);
    let open =
        |index: usize, seed| open_hub(index, &disks[index], seed).expect("the disk has no faults");
    let mut hubs = vec![open(0, 0), open(1, 1), open(2, 2)];
    for step in 0..=u8::MAX {
        match step {
            80 => hubs.truncate(2),
            180 => hubs.push(open(2, 3)),
            _ => {}
        }
        let now = Tuning::default().tick_interval * step.into();
        for index in 0..hubs.len() {
            if let Some(leadership) = hubs[index].get_leadership()
                && step.is_multiple_of(4)
            {
                let change = BranchChange {
                    branch: "main".to_owned(),
                    state: BranchState::Tip(Id([step; 32])),
                    policy: crate::ledger::create_policy(),
                    ends_adoption: true,
                };
                hubs[index]
                    .propose(
                        leadership,
                        vec![change, crate::ledger::create_ledger_change()],
                    )
                    .expect("the hub is the leader");
            }
            for (to, payload) in poll_hub(&mut hubs[index], now) {
                record_step(&payload, &disks[0]);
                if let Some((receiver, _)) =
                    hubs.iter_mut().zip(HUB_NAMES).find(|(_, name)| *name == to)
                {
                    receiver
                        .handle_message(now, HUB_NAMES[index], &payload)
                        .expect("the payload is valid");
                }
            }
        }
    }
}

/// Valid inputs of [`check_message`]: one of each kind and length.
pub(crate) fn create_message_seeds() -> Vec<Vec<u8>> {
    let mut seeds = BTreeMap::new();
    run_group(|payload, _| {
        seeds.insert(
            (format!("{:?}", get_message_kind(payload)), payload.len()),
            payload.to_vec(),
        );
    });
    seeds.into_values().collect()
}

/// Valid inputs of [`check_log`]: one for each number of frames.
pub(crate) fn create_log_seeds() -> Vec<Vec<u8>> {
    let mut seeds = BTreeMap::new();
    run_group(|_, disk| {
        let content = disk.read_file(LOG_FILE_NAME).unwrap_or_default();
        let (mut rest, mut seed, mut frame_count) = (&content[..], Vec::new(), 0);
        while let Some(length @ 1..) = rest
            .first_chunk()
            .map(|&bytes| u32::from_le_bytes(bytes) as usize)
        {
            write_bytes(&mut seed, &rest[FRAME_HEADER_BYTES..][..length]);
            rest = &rest[FRAME_HEADER_BYTES + length..];
            frame_count += 1;
            seeds.insert(frame_count, seed.clone());
        }
    });
    seeds.into_values().collect()
}
