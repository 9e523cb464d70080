//! Sandboxes that share a leaf.
