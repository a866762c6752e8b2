import json
import os
from pathlib import Path

from testkit.launcher.cluster import Program

ROOT = Path(__file__).resolve().parents[3]
HARBOR = Path(os.environ.get("HARBOR", ROOT / "build" / "harbor")).resolve()

# Runs one verb, and demands the exit code `expect`, which is 0 unless given.
harbor = Program(HARBOR, timeout_seconds=300)


def harbor_json(*args, **options):
    return json.loads(harbor(*args, "--json", **options).stdout)
