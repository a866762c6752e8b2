import functools
import os
import subprocess
import sys

import pytest


def in_namespaces(test):
    """Runs the test again, as root in a network and mounts of its own."""
    @functools.wraps(test)
    def run(**fixtures):
        if os.environ.get("IN_NAMESPACES"):
            return test(**fixtures)
        unshare = ["unshare", "--mount", "--net", "--map-root-user"]
        if subprocess.run([*unshare, "true"]).returncode != 0:
            pytest.skip("this machine allows no namespaces")
        subprocess.run([*unshare, sys.executable, "-m", "pytest",
                        f"{test.__code__.co_filename}::{test.__name__}",
                        "--basetemp", fixtures["tmp_path"] / "inside"],
                       env={**os.environ, "IN_NAMESPACES": "1"}, check=True)

    return run
