//! How long a pass of the scrub takes.

use std::sync::Arc;
use std::time::Duration;

use weir_format::Record;
use weir_store::disk::MemoryDisk;
use weir_store::{StoreOptions, StoreWriter, request_scrub_pass};

use crate::support::{commit, make_blob};

const HOUR: Duration = Duration::from_secs(3600);
const HOURS_PER_WEEK: u64 = 7 * 24;
const STEP_BYTES: u32 = 1024;

fn open_hub_store(disk: &MemoryDisk) -> StoreWriter {
    let options = StoreOptions {
        scrub_step_bytes: STEP_BYTES,
        max_prewritten_bytes: 1 << 20,
        max_segment_bytes: 1 << 20,
        ..StoreOptions::for_hub()
    };
    StoreWriter::open(Arc::new(disk.clone()), options)
        .unwrap()
        .0
}

/// Each frame takes one step.
fn write_frames(writer: &mut StoreWriter, frame_count: u64) {
    for _ in 0..frame_count {
        let mut content = vec![0; STEP_BYTES as usize];
        let seed = writer.store().get_durable_position().to_le_bytes();
        blake3::Hasher::new()
            .update(&seed)
            .finalize_xof()
            .fill(&mut content);
        commit(writer, &[Record::from_artifact(&make_blob(content))]);
    }
}

#[test]
fn every_pass_ends_within_a_week_at_any_write_rate() {
    for (initial_frame_count, frames_per_hour) in [(1000, 0), (0, 2), (0, 10), (1000, 5)] {
        let mut writer = open_hub_store(&MemoryDisk::new(0));
        write_frames(&mut writer, initial_frame_count);
        let mut pass_start_hour = 0;
        for hour in 0..2 * HOURS_PER_WEEK {
            write_frames(&mut writer, frames_per_hour);
            let pass_count = writer.store().get_status().scrub_pass_count;
            writer.request_scrub_steps(HOUR);
            writer.run_jobs().unwrap();
            if writer.store().get_status().scrub_pass_count > pass_count {
                pass_start_hour = hour;
            }
            assert!(hour - pass_start_hour < HOURS_PER_WEEK);
        }
        assert!(writer.store().get_status().scrub_pass_count <= 5);
    }
}

#[test]
fn a_request_runs_one_whole_pass_without_a_delay() {
    let disk = MemoryDisk::new(0);
    let mut writer = open_hub_store(&disk);
    write_frames(&mut writer, 50);
    let mut run_step = || {
        writer.request_scrub_step();
        writer.run_jobs().unwrap();
        let status = writer.store().get_status();
        (
            status.scrub_pass_count,
            status.scrub_position,
            status.damaged_count,
        )
    };
    assert_eq!(run_step(), (0, 1, 0));
    disk.flip_bit("0000000001.log", 600, 0).unwrap();
    request_scrub_pass(&disk).unwrap();
    assert_eq!(run_step(), (1, 0, 1));
    assert_eq!(run_step(), (1, 1, 1));
}

#[test]
fn the_position_survives_a_restart_without_writes() {
    let disk = MemoryDisk::new(0);
    let mut writer = open_hub_store(&disk);
    write_frames(&mut writer, 4200);
    for _ in 0..4100 {
        writer.request_scrub_step();
        writer.run_jobs().unwrap();
    }
    disk.lose_power();
    assert_eq!(
        open_hub_store(&disk).store().get_status().scrub_position,
        4096
    );
}
