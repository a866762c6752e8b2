"""What end-to-end tests add to testkit/launcher: free ports, clients, and checks."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3]))

from harness.client import ClusterClient, Connection, ReplyError, slot_of
from harness.command import HARBOR, ROOT, harbor, harbor_json
from harness.pair import Pair
from harness.ports import PortRange
from harness.site import Site
from harness.waiting import wait_until
from harness.writer import Writer

__all__ = [
    "HARBOR", "ROOT", "ClusterClient", "Connection", "Pair", "PortRange", "ReplyError", "Site",
    "Writer", "harbor", "harbor_json", "slot_of", "wait_until",
]
