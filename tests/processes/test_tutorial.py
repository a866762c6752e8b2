"""Types the commands of docs/start.md into a shell, and compares their output with the page's."""

import os
import re
import subprocess

from harness import HARBOR, ROOT, Pair

# On a terminal, redis-cli prints as it does with --no-raw.
PROGRAMS = 'harbor() { "$HARBOR" "$@"; }; redis-cli() { command redis-cli --no-raw "$@"; }; '
# Dates, durations, the slowest log, the order of an export's lines, and heartbeats in flight.
VARYING = re.compile(r"\d{4}-\S+ \S+ UTC|[\d.]+ m?s\b|\(log \d+\)|line \d+"
                     r"|(?<=Would lose  )(nothing|\d+ entr.*)")


def steps(base_port):
    """Each command, with the output that the page shows."""
    blocks = re.findall(r"```console\n(.*?)```", (ROOT / "docs/start.md").read_text(), re.S)
    text = re.sub(r"\b[78][01]00\b", lambda port: str(int(port[0]) - 7000 + base_port),
                  "".join(blocks))
    return [step.split("\n", 1) for step in re.split(r"^\$ ", text, flags=re.M)[1:]]


def matches(shown, printed):
    pattern = ".*".join(map(re.escape, VARYING.sub("_", shown).split("...\n")))
    return re.fullmatch(pattern, VARYING.sub("_", printed), re.S)


def test_the_tutorial_prints_what_it_shows(tmp_path):
    pair = Pair(tmp_path / "site")
    try:
        tutorial = steps(pair.ports.base)
        assert len(tutorial) > 20
        for command, shown in tutorial:
            printed = subprocess.check_output(
                ["bash", "-c", PROGRAMS + command], cwd=tmp_path, text=True, timeout=300,
                env=os.environ | {"HARBOR": str(HARBOR)})
            assert matches(shown, printed), f"$ {command}\n{printed}"
    finally:
        pair.close()
