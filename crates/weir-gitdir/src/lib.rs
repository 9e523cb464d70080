//! The `.git` directory of a working tree.
