"""The commands that a page of the manual gives."""

import re
import shlex

from harness.command import ROOT

_STEPS = re.compile(r"<!-- test: (?P<event>[a-z ]+) -->|```sh\n(?P<commands>.*?)```", re.S)


def commands_of(page, happen=None):
    """Yields each command's arguments, after calling `happen` for the events that comments name."""
    for step in _STEPS.finditer((ROOT / "docs" / page).read_text()):
        if step["event"]:
            happen(step["event"])
        else:
            yield from (shlex.split(line)[1:] for line in step["commands"].splitlines())
