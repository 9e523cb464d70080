//! Git import and export for weir.
