"""The process that frees a killed node's memory, so that the node's sockets close first."""

from pathlib import Path

import pytest

from harness import wait_until


def live_status(process):
    try:
        status = (process / "status").read_text()
    except OSError:
        return ""
    return "" if "\nState:\tZ" in status else status


def test_a_nodes_memory_keeper_has_none_of_its_files_and_ends_with_it(start_pair):
    pair = start_pair(logs=1, dr=14)
    for name, end in zip(pair.names("primary"), (pair.kill, pair.stop)):
        pid = pair.process(name)["pid"]
        if "jemalloc" not in Path(f"/proc/{pid}/maps").read_text():
            pytest.skip("a node has no keeper under a sanitizer")
        (keeper,) = (process for process in Path("/proc").glob("[0-9]*")
                     if f"\nPPid:\t{pid}\n" in live_status(process))
        assert (keeper / "comm").read_text() == "harbor-memory\n"
        assert [file.name for file in (keeper / "fd").iterdir()] == ["0"]
        end(name)
        wait_until(lambda: not live_status(keeper), "the keeper to end")
        pair.start(name)
