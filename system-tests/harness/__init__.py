"""The system tests' harness. It uses the product only through its executables, its files and its ports."""
