//! Writes every target's seed inputs to `DIRECTORY/TARGET/`, as a starting corpus for libFuzzer.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let corpus_directory: PathBuf = env::args_os()
        .nth(1)
        .ok_or_else(|| io::Error::other("usage: weir-fuzz DIRECTORY"))?
        .into();
    for target in weir_fuzz::TARGETS {
        let target_directory = corpus_directory.join(target.name);
        fs::create_dir_all(&target_directory)?;
        for (index, seed) in (target.create_seeds)().iter().enumerate() {
            fs::write(target_directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
