//! Runs every parser's properties on truncated and randomly mutated valid inputs.

use std::panic;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_fuzz::{TARGETS, Target};

const MUTANT_COUNT: usize = 30_000;
const RANDOM_SEED: u64 = 1;
/// Varint boundaries, and the fragments of invalid paths.
const FRAGMENTS: [&[u8]; 9] = [
    b"\0",
    b"\x7f",
    b"\x80\0",
    b"\xff\xff\xff\x3f",
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
    b"/",
    b"..",
    b".GIT",
    b"\"",
];

fn mutate_input(input: &mut Vec<u8>, seeds: &[Vec<u8>], random: &mut ChaCha8Rng) {
    let start = random.random_range(0..=input.len());
    let end = input.len().min(start + random.random_range(0..4));
    let fragment = *FRAGMENTS.choose(random).unwrap();
    match random.random_range(0..5) {
        0 => {
            for byte in &mut input[start..end] {
                *byte ^= 1 << random.random_range(0..8);
            }
        }
        1 => {
            for (byte, replacement) in input[start..].iter_mut().zip(fragment) {
                *byte = *replacement;
            }
        }
        2 => {
            input.splice(start..end, fragment.iter().copied());
        }
        3 => {
            input.drain(start..end);
        }
        _ => {
            let other = seeds.choose(random).unwrap();
            input.splice(
                start..,
                other[random.random_range(0..=other.len())..]
                    .iter()
                    .copied(),
            );
        }
    }
}

fn check_input(target: &Target, input: &[u8]) -> bool {
    panic::catch_unwind(|| (target.check)(input)).unwrap_or_else(|_| {
        panic!(
            "target {} failed on b\"{}\"",
            target.name,
            input.escape_ascii()
        )
    })
}

#[test]
fn seeds_are_accepted_and_their_prefixes_keep_the_properties() {
    for target in &TARGETS {
        for seed in (target.create_seeds)() {
            assert!(
                check_input(target, &seed),
                "{} refused b\"{}\"",
                target.name,
                seed.escape_ascii()
            );
            for length in 0..seed.len() {
                check_input(target, &seed[..length]);
            }
        }
    }
}

#[test]
fn mutants_keep_the_properties() {
    for target in &TARGETS {
        let seeds = (target.create_seeds)();
        let mut random = ChaCha8Rng::seed_from_u64(RANDOM_SEED);
        let mut accepted_count = 0;
        for _ in 0..MUTANT_COUNT {
            let mut input = seeds.choose(&mut random).unwrap().clone();
            for _ in 0..random.random_range(1..4) {
                mutate_input(&mut input, &seeds, &mut random);
            }
            accepted_count += usize::from(check_input(target, &input));
        }
        // Both the accepting and the refusing paths must have run.
        let expected_range = MUTANT_COUNT / 100..MUTANT_COUNT * 99 / 100;
        assert!(
            expected_range.contains(&accepted_count),
            "{} accepted {accepted_count}",
            target.name
        );
    }
}
