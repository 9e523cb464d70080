//! The artifact log, index and closure gate of a weir node.

pub mod disk;
pub mod gate;

mod api;
mod error;
mod options;
mod types;

pub use api::*;
pub use error::StoreError;
pub use gate::Arrival;
pub use options::StoreOptions;
pub use types::*;
