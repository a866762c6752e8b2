"""testing/harness, for this folder's scripts, which are run by their paths."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from testing.harness.cluster import Json, Program
from testing.harness.local_pair import LocalPair
from testing.harness.shell import PATIENCE_SECONDS, run, wait_for
from testing.harness.slowing import slowed, stuttering
from testing.harness.stages import describe_worst, scrape, stages_between

__all__ = ["PATIENCE_SECONDS", "Json", "LocalPair", "Program", "describe_worst", "run", "scrape",
           "slowed", "stages_between", "stuttering", "wait_for"]
