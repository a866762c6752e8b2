"""The full run, on separate machines. See README.md."""
