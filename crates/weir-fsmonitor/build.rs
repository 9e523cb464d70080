//! Compiles `src/program.rs` for the target, so that the library can embed it. Cargo has no stable way to depend on an
//! executable.

use std::hash::{DefaultHasher, Hasher};
use std::process::Command;
use std::{env, fs};

fn main() {
    println!("cargo::rerun-if-changed=src");
    let read_variable = |name| env::var(name).expect("cargo sets this variable");
    let output_path = read_variable("OUT_DIR") + "/fsmonitor";
    let compile = |linkage: &str| {
        let mut command = Command::new(read_variable("RUSTC"));
        command
            .args(["src/program.rs", "--edition=2024", "--cap-lints=allow"])
            .args(["-Copt-level=s", "-Clto", "-Cpanic=abort", "-Cstrip=symbols"])
            .args([linkage, "--target", &read_variable("TARGET"), "-o"])
            .arg(&output_path)
            .args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
        command.status().is_ok_and(|status| status.success())
    };
    // A static program also runs in a sandbox with another C library, but some distributions omit `libc.a`.
    assert!(
        compile("-Ctarget-feature=+crt-static") || compile("-Ctarget-feature=-crt-static"),
        "cannot compile src/program.rs"
    );
    let mut hasher = DefaultHasher::new();
    hasher.write(&fs::read(output_path).expect("rustc has written the program"));
    println!("cargo::rustc-env=PROGRAM_VERSION={:x}", hasher.finish());
}
