"""The benchmarks of scripts/benchmark, and what they share."""
