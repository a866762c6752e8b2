"""Servers that tests need and Debian lacks. tools/packages/conda.txt gives their versions."""

import fcntl
import shutil
import subprocess
from pathlib import Path

from harness.command import ROOT


def conda_program(package: str, program: str) -> Path:
    """The path of a program in a package from conda-forge, which the first call installs."""
    lines = (ROOT / "tools/packages/conda.txt").read_text().split()
    [wanted] = [line for line in lines if line.startswith(package + "=")]
    folder = ROOT / ".conda" / wanted.replace("=", "-")
    folder.parent.mkdir(exist_ok=True)
    with (folder.parent / f"{package}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "installed").exists():
            assert shutil.which("micromamba"), f"install micromamba, which fetches {package}"
            shutil.rmtree(folder, ignore_errors=True)
            subprocess.run(["micromamba", "create", "--yes", "--quiet", "--prefix", folder,
                            "--override-channels", "--channel", "conda-forge", wanted], check=True)
            (folder / "installed").touch()
    return folder / "bin" / program
