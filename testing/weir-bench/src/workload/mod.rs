//! The seeded workloads. docs/performance.md describes them.

mod change;
pub(crate) mod placeholder;
pub(crate) mod tasks;
mod text;
mod tree;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub(crate) use self::change::Change;
pub(crate) use self::text::TextGenerator;
pub(crate) use self::tree::{FileKey, SourceTree};

/// Returns the random number generator for one independent `stream` of `seed`.
pub(crate) fn make_random(seed: u64, stream: u64) -> ChaCha8Rng {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(stream);
    random
}

/// Returns an index below `count`, with probability proportional to `1 / (index + 1)`.
pub(crate) fn sample_zipf(random: &mut impl rand::Rng, count: usize) -> usize {
    let distribution = rand_distr::Zipf::new(count as f64, 1.0).expect("count is at least 1");
    random.sample(distribution) as usize - 1
}

/// Returns the start times of a Poisson process of `rate_per_second` that runs for `duration_seconds`.
pub(crate) fn generate_arrivals(
    random: &mut impl rand::Rng,
    rate_per_second: f64,
    duration_seconds: f64,
) -> Vec<std::time::Duration> {
    let mut seconds = 0.0;
    let draw_arrival = || {
        seconds += random.sample::<f64, _>(rand_distr::Exp1) / rate_per_second;
        (seconds < duration_seconds).then(|| std::time::Duration::from_secs_f64(seconds))
    };
    std::iter::from_fn(draw_arrival).collect()
}
