//! Artifact ids, encodings and limits of weir.
