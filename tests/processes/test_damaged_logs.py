"""One log's folders are lost, or come from elsewhere, while the rest of each disk is sound."""

import json
import shutil
from pathlib import Path

import pytest

from harness import ReplyError, slot_of


def folder(pair, node, log, kind=""):
    return Path(pair.process(node)["data_dir"], "blocks", str(log), kind)


def fill(pair, value):
    values = {f"pay:{i}": value for i in range(200)}
    pair.client("primary").pipeline([("SET", *item) for item in values.items()])
    pair.wait_mirrored()
    for cluster in ("primary", "dr"):
        pair.run(cluster, "checkpoint")
    return values


@pytest.mark.parametrize("kind", ["tables", ""])
def test_promote_names_a_log_that_is_lost_and_promotes_the_other(start_pair, tmp_path, kind):
    pair = start_pair(primary=3, dr=14, logs=2, link_rtt_ms=2)
    values = fill(pair, b"paid")
    nodes = pair.names("dr")
    pair.kill(*pair.names("primary"))
    pair.stop(*nodes)
    for node in nodes:
        if folder(pair, node, 1, kind).exists():
            shutil.move(folder(pair, node, 1, kind), tmp_path / node)
    # Without their journals, the nodes cannot write the log's files again.
    for node in nodes:
        for journal in Path(pair.process(node)["data_dir"], "blocks").glob("journal*"):
            journal.unlink()
    pair.start(*nodes)

    done = pair.run("dr", "promote", "--yes", "--json", expect=1)
    assert "log 1: " in done.stderr and "log 0: " not in done.stderr
    assert [log["state_opens"] for log in json.loads(done.stdout)["logs"]] == [True, False]
    sound = {key: value for key, value in values.items() if slot_of(key) < 8192}
    pair.assert_holds("dr", sound)
    assert pair.client("dr").call("SET", min(sound), "paid") == "OK"
    with pytest.raises(ReplyError):
        pair.client("dr").call("GET", min(values.keys() - sound.keys()))

    pair.stop(*nodes)
    for node in nodes:
        if (tmp_path / node).exists():
            shutil.copytree(tmp_path / node, folder(pair, node, 1, kind), dirs_exist_ok=True)
    pair.start(*nodes)
    pair.run("dr", "promote", "--yes")
    pair.assert_holds("dr", values)


def test_files_of_another_cluster_are_never_served(start_pair):
    other, pair = (start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2) for _ in range(2))
    # Whether a shared name would be a live table's depends on timing, so none may be shared.
    theirs, ours = ({file.name for file in folder(each, "primary-0", 0).glob("*.*")}
                    for each in (other, pair))
    assert ours and theirs and not ours & theirs
    fill(other, b"else")
    values = fill(pair, b"paid")
    nodes = pair.names("primary")
    other.stop(*nodes)
    pair.stop(*nodes)
    for node in nodes:
        shutil.copytree(folder(other, node, 0), folder(pair, node, 0), dirs_exist_ok=True)
    pair.start(*nodes)
    pair.assert_holds("primary", values)
