//! The manifests that commands have used recently. `reclone_after` keeps them, so that no agent sees one disappear.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_format::Id;

const RETENTION_TIME: Duration = Duration::from_secs(60 * 60);
/// At twice this count, the older half is forgotten.
const MIN_KEPT_COUNT: usize = 2048;

/// The time of each manifest's last use.
#[derive(Default)]
pub(crate) struct RecentManifests(Mutex<HashMap<Id, Instant>>);

impl RecentManifests {
    pub(crate) fn record_use(&self, id: Id) {
        let mut use_times = self.0.lock();
        use_times.insert(id, Instant::now());
        if use_times.len() >= 2 * MIN_KEPT_COUNT {
            let mut times = Vec::from_iter(use_times.values().copied());
            let (_, &mut median_time, _) = times.select_nth_unstable(MIN_KEPT_COUNT);
            use_times.retain(|_, time| *time >= median_time);
        }
    }

    /// Some of them may not be visible.
    pub(crate) fn list_ids(&self) -> Vec<Id> {
        let mut use_times = self.0.lock();
        use_times.retain(|_, time| time.elapsed() < RETENTION_TIME);
        use_times.keys().copied().collect()
    }
}
