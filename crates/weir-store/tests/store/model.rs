//! Random interleavings of appends, flushes, background jobs and restarts, compared with the model.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_store::disk::MemoryDisk;

use crate::support::{
    ORIGIN, Workload, append, create_finalized_disk, open, remove_index, try_open,
};

fn run_interleaving(seed: u64, disk: MemoryDisk) {
    let workload = Workload::generate(seed, 80);
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut writer = open(&disk);
    let (mut flush_job, mut flush_result, mut durable_frame) = (None, None, None);
    let (mut jobs, mut job_results) = (Vec::new(), Vec::new());
    let mut visible = BTreeSet::new();
    let mut durable_sequence = 0;
    while durable_sequence < workload.batches.len() as u64 {
        match random.random_range(0..100) {
            0..20 => {
                if let Some(records) = workload
                    .batches
                    .get(writer.get_last_sequence(ORIGIN) as usize)
                {
                    append(&mut writer, ORIGIN, records).unwrap();
                }
            }
            // The next flush may begin and run before a frame is published.
            20..65
                if durable_frame.is_some()
                    && (flush_result.is_some() || random.random_bool(0.4)) =>
            {
                visible.extend(
                    writer
                        .publish_frame(durable_frame.take().unwrap())
                        .unwrap()
                        .visible,
                );
            }
            20..65 => match (flush_result.take(), flush_job.take()) {
                (Some(result), _) => durable_frame = Some(writer.complete_flush(result).unwrap()),
                (None, Some(job)) => flush_result = Some(weir_store::FlushJob::run(job)),
                (None, None) => flush_job = writer.begin_flush(),
            },
            65..75 => jobs.extend(writer.poll_job()),
            75..83 if !jobs.is_empty() => {
                job_results.push(jobs.swap_remove(random.random_range(0..jobs.len())).run())
            }
            83..91 if !job_results.is_empty() => {
                writer
                    .finish_job(job_results.swap_remove(random.random_range(0..job_results.len())))
                    .unwrap();
            }
            91..94 => visible.extend(writer.promote().unwrap().visible),
            94 => writer.request_checkpoint(),
            95..97 => writer.request_scrub_step(),
            97..99 if !writer.has_promotion_work() => workload.check_visible_index(writer.store()),
            99 => {
                (flush_job, flush_result, jobs, job_results) = (None, None, Vec::new(), Vec::new());
                durable_frame = None;
                if random.random() {
                    disk.crash()
                } else {
                    disk.lose_power()
                }
                if random.random_bool(0.1) {
                    remove_index(&disk);
                }
                let report;
                (writer, report) = try_open(&disk).unwrap();
                assert_eq!(report.lost_entry_count, 0);
                assert!(
                    visible
                        .iter()
                        .all(|&id| writer.store().is_visible(id).unwrap()),
                    "P3"
                );
                workload.check_store(writer.store(), &disk);
            }
            _ => {}
        }
        assert!(writer.store().get_durable_sequence(ORIGIN) >= durable_sequence);
        durable_sequence = writer.store().get_durable_sequence(ORIGIN);
    }
    writer.flush().unwrap();
    workload.check_store(writer.store(), &disk);
    assert_eq!(writer.store().get_visible_count(), 80);
}

#[test]
fn every_interleaving_matches_the_model() {
    let seed_count =
        std::env::var("WEIR_STORE_SEED_COUNT").map_or(100, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        run_interleaving(seed, MemoryDisk::new(seed));
        run_interleaving(seed, create_finalized_disk(seed));
    }
}
