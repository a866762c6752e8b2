"""testkit/launcher, for this folder's scripts, which are run by their paths."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from testkit.launcher.cluster import Cluster, Json, Program
from testkit.launcher.local_pair import LocalPair
from testkit.launcher.page_cache import without_page_cache
from testkit.launcher.shell import PATIENCE_SECONDS, run, wait_for
from testkit.launcher.slowing import capped, slowed, stolen, stuttering
from testkit.launcher.stages import describe_worst, scrape, stages_between

__all__ = ["PATIENCE_SECONDS", "Cluster", "Json", "LocalPair", "Program", "capped",
           "describe_worst", "run", "scrape", "slowed", "stages_between", "stolen", "stuttering",
           "wait_for", "without_page_cache"]
