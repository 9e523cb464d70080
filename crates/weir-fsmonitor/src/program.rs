//! The root of the program that `build.rs` compiles. Its modules use only the standard library.

mod hook;
mod index;
mod mounts;
mod protocol;

fn main() -> std::process::ExitCode {
    hook::run_hook()
}
