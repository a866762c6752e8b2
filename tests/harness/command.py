import json
import os
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
HARBOR = Path(os.environ.get("HARBOR", ROOT / "build" / "harbor")).resolve()


def harbor(*args, expect=0, timeout=300, binary=HARBOR, **popen):
    """Runs one verb, and asserts its exit code unless `expect` is None."""
    command = [str(word) for word in (binary, *args)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **popen)
    assert expect is None or done.returncode == expect, (
        f"{' '.join(command)} exited with {done.returncode}\n{done.stdout}{done.stderr}")
    return done


def harbor_json(*args, **options):
    return json.loads(harbor(*args, "--json", **options).stdout)
