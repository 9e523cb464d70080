//! Tree resolution, diff and merge over weir manifests.
