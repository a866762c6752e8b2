"""Runs Harbor's processes, for the tests, the benchmarks, the testbeds and the demo."""
