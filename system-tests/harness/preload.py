"""The LD_PRELOAD libraries in this directory."""

import subprocess
from pathlib import Path


def build_preload_library(output_directory: Path, name: str = "clock_offsets") -> str:
    """Compiles `name`.c, and returns the value for LD_PRELOAD."""
    path = output_directory / f"{name}.so"
    subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", path, Path(__file__).with_name(f"{name}.c")], check=True)
    return str(path)
