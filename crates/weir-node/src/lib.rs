//! The hub and leaf runtime of weir: sockets, TLS, threads and configuration.
