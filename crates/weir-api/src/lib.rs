//! The queries, JSON records and errors that the weir CLI and HTTP API share.
