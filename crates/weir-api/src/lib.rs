//! The former name of `weir-lib`.

pub use weir_lib::*;
