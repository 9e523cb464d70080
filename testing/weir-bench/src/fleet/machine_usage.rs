//! The counters of a whole machine, whose differences say what it did during a phase of a handoff.

use std::hint::black_box;
use std::time::Instant;

use anyhow::Result;
use parking_lot::Mutex;
use procfs_core::net::InterfaceDeviceStatus;
use procfs_core::{
    CpuPressure, DiskStats, ExplicitSystemInfo, FromRead, FromReadSI, IoPressure, KernelStats,
    MemoryPressure,
};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::statistics::to_milliseconds;
use crate::usage::get_thread_cpu_time;
use crate::workload::make_random;

/// The names of the counters in a [`MachineUsage`].
pub(super) const COUNTER_NAMES: [&str; 9] = [
    // The time of all cores together.
    "cpu_ms",
    "stolen_cpu_ms",
    // The time in which some task waited for that resource: the kernel's pressure stall information.
    "cpu_wait_ms",
    "disk_wait_ms",
    "memory_wait_ms",
    // Of the busiest device, since tunnels and loop devices count the same bytes again.
    "network_kb",
    "disk_kb",
    // The time of all such activities of this process together.
    "search_ms",
    "new_tree_ms",
];
/// Only `ticks_per_second` is used: Linux reports CPU times in hundredths of a second.
const SYSTEM_INFO: ExplicitSystemInfo = ExplicitSystemInfo {
    boot_time_secs: 0,
    ticks_per_second: 100,
    page_size: 0,
    is_little_endian: true,
};
const SECTOR_SIZE: u64 = 512;
const CALIBRATION_NUMBER_COUNT: usize = 1 << 20;

pub(super) static SEARCHES: Activity = Activity::new();
pub(super) static NEW_TREES: Activity = Activity::new();

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct MachineUsage(pub(super) [f64; COUNTER_NAMES.len()]);

impl MachineUsage {
    /// Fails on a kernel without pressure stall information.
    pub(super) fn read() -> Result<Self> {
        let cpu = KernelStats::from_file("/proc/stat", &SYSTEM_INFO)?.total;
        let interrupt_ms = cpu.irq_ms().unwrap_or(0) + cpu.softirq_ms().unwrap_or(0);
        let interfaces = InterfaceDeviceStatus::from_file("/proc/net/dev")?
            .0
            .into_values();
        let network_bytes = interfaces
            .filter(|interface| interface.name != "lo")
            .map(|interface| interface.recv_bytes + interface.sent_bytes);
        let disks = DiskStats::from_file("/proc/diskstats")?.0.into_iter();
        let disk_bytes = disks.map(|disk| (disk.sectors_read + disk.sectors_written) * SECTOR_SIZE);
        Ok(Self([
            (cpu.user_ms() + cpu.nice_ms() + cpu.system_ms() + interrupt_ms) as f64,
            cpu.steal_ms().unwrap_or(0) as f64,
            CpuPressure::from_file("/proc/pressure/cpu")?.some.total as f64 / 1e3,
            IoPressure::from_file("/proc/pressure/io")?.some.total as f64 / 1e3,
            MemoryPressure::from_file("/proc/pressure/memory")?
                .some
                .total as f64
                / 1e3,
            network_bytes.max().unwrap_or(0) as f64 / 1e3,
            disk_bytes.max().unwrap_or(0) as f64 / 1e3,
            SEARCHES.update(0),
            NEW_TREES.update(0),
        ]))
    }

    pub(super) fn subtract(self, earlier: Self) -> Self {
        Self(std::array::from_fn(|index| {
            self.0[index] - earlier.0[index]
        }))
    }
}

/// Sums the time of operations that may overlap, including those that still run.
pub(super) struct Activity(Mutex<ActivityState>);

struct ActivityState {
    running_count: i32,
    total_ms: f64,
    update_time: Option<Instant>,
}

impl Activity {
    const fn new() -> Self {
        Self(Mutex::new(ActivityState {
            running_count: 0,
            total_ms: 0.0,
            update_time: None,
        }))
    }

    pub(super) fn count_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        self.update(1);
        let result = operation();
        self.update(-1);
        result
    }

    /// Adds `count_change` to the running operations, and returns the total milliseconds.
    fn update(&self, count_change: i32) -> f64 {
        let mut state = self.0.lock();
        let now = Instant::now();
        let duration = now - state.update_time.replace(now).unwrap_or(now);
        state.total_ms += f64::from(state.running_count) * to_milliseconds(duration);
        state.running_count += count_change;
        state.total_ms
    }
}

/// Returns the CPU milliseconds of a fixed computation, which is greater on a slower machine.
pub(super) fn measure_calibration_ms() -> f64 {
    let mut numbers = vec![0_u64; CALIBRATION_NUMBER_COUNT];
    make_random(0, 0).fill(&mut numbers[..]);
    let start_time = get_thread_cpu_time();
    black_box(&mut numbers).sort_unstable();
    to_milliseconds(get_thread_cpu_time() - start_time)
}

#[test]
fn activity_counts_overlapping_and_running_operations() {
    let activity = Activity::new();
    let inner_ms = activity.count_operation(|| {
        activity.count_operation(|| {
            std::thread::sleep(std::time::Duration::from_millis(5));
            activity.update(0)
        })
    });
    assert!(inner_ms >= 10.0, "{inner_ms}");
    assert_eq!(activity.update(0), activity.update(0));
}
