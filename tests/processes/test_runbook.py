"""Runs the commands of the tasks in docs/operating, with the events that comments name."""

import json

from harness.manual import commands_of

TASKS = ["prepare", "promote", "rejoin", "switchover", "etcd-lost"]


def test_the_runbook_works_as_written(pair, tmp_path):
    (tmp_path / "site").symlink_to(pair.dir)
    expected = {}

    def write(cluster, name):
        values = {f"{name}:{i}": b"%d" % i for i in range(200)}
        pair.client(cluster).pipeline([("SET", *item) for item in values.items()])
        return values

    def happen(event):
        if event == "disaster":
            pair.link("--cut")
            expected.update(dict.fromkeys(write("primary", "stranded")))
            pair.kill(*pair.names("primary"), *pair.names("primary", "etcd"), *pair.names("dr")[:4])
        elif event == "return":
            pair.link("--heal")
            pair.start(*pair.names("primary", "etcd"), *pair.names("primary"))
        elif event == "lose etcd":
            pair.kill(*pair.names("dr", "etcd"))
            pair.wipe(*pair.names("dr", "etcd"))
            pair.start(*pair.names("dr", "etcd"))
        else:
            cluster = event.removeprefix("write ")
            expected.update(write(cluster, f"on-{cluster}"))

    expected.update(write("primary", "first"))
    pair.wait_mirrored()
    verbs = []
    for task in TASKS:
        for command in commands_of(f"operating/{task}.md", happen):
            if command[0] == "user":  # This pair has no users. test_replay.py runs these.
                continue
            verbs.append(command[0])
            pair.harbor(*command, cwd=tmp_path)

    assert {"promote", "rejoin", "switchover", "verify", "recover"} <= set(verbs)
    pair.wait_mirrored()
    pair.assert_holds("primary", expected)
    pair.assert_holds("dr", expected)
    lost = [json.loads(line) for line in (tmp_path / "lost.jsonl").read_text().splitlines()]
    stranded = sorted(key for key, value in expected.items() if value is None)
    assert sorted(entry["effects"][0]["key"] for entry in lost) == stranded
