//! Load generator and benchmarks for weir.
