//! The README's known issues. Each test asserts the right behaviour, and is expected to fail at that assertion.
//! So it fails once its bug is fixed, and then moves to the other tests.

mod git;
mod landings;
mod mounts;
mod sandboxes;
