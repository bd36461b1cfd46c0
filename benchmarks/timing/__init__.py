"""Says where a benchmark's time went. The launcher is benchmarks/phases."""
