//! The queries, JSON records and errors that the weir CLI and HTTP API share.

mod conversions;
mod error;

pub use error::{ApiError, ApiResult, ErrorCode, ErrorDocument};
