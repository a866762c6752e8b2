"""A pytest plugin that starts the longest files first, and reports how long each file took."""

from collections import Counter
from pathlib import Path

# A long file that started last would keep one worker busy after all others had finished.
LONGEST_FIRST = (Path(__file__).parent / "longest_first.txt").read_text().split()

_seconds = Counter()


def pytest_collection_modifyitems(items):
    rank = {name: place for place, name in enumerate(LONGEST_FIRST)}
    items.sort(key=lambda item: rank.get(item.path.name, len(rank)))


def pytest_runtest_logreport(report):
    _seconds[Path(report.fspath).name] += report.duration


def pytest_terminal_summary(terminalreporter):
    if len(_seconds) > 1:
        terminalreporter.section("seconds by file")
        for name, seconds in _seconds.most_common():
            terminalreporter.line(f"{seconds:5.0f} {name}")
