"""The bugs that testkit/plant_bugs.py plants still fit the source."""

import subprocess
import sys
from pathlib import Path

TOOL = Path(__file__).resolve().parents[2] / "testkit" / "plant_bugs.py"


def test_every_planted_bug_still_applies():
    result = subprocess.run([sys.executable, TOOL, "--check"], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert "commit-early applies" in result.stdout
