import json
import subprocess

import pytest

from harness import HARBOR, harbor, wait_until

LIGHT = ["--users", 8, "--rate", 500]


def test_promises_hold_through_faults_and_changes_of_role(tmp_path, ports):
    done = harbor("chaos", "--dir", tmp_path / "pair", "--base-port", ports.base, "--seed", 1,
                  "--logs", 8, "--seconds", 18, "--round-seconds", 6, "--handoffs", 10, *LIGHT,
                  "--json", timeout=900)
    report = json.loads(done.stdout)
    assert report["ok"] and report["handoffs"] >= 10
    for kind in ("writes", "reads", "standby_reads", "waits", "entries", "bench_writes",
                 "slow_watches", "idle_waits", "scans",
                 "fault_switchover", "fault_promote"):
        assert report[kind] > 0, kind


def test_writes_that_a_source_trimmed_after_removing_its_peer_are_exported(tmp_path, ports):
    done = harbor("chaos", "--dir", tmp_path / "pair", "--base-port", ports.base, "--seed", 1,
                  "--logs", 4, "--seconds", 2, "--faults", "abandon", *LIGHT, "--json")
    report = json.loads(done.stdout)
    assert report["ok"] and report["fault_abandon"] == 1


def test_a_write_from_outside_the_history_is_caught(start_pair):
    pair = start_pair(dr=14, logs=1)
    command = [HARBOR, "chaos", "--dir", pair.dir, "--faults", "link", "--seconds", 600, *LIGHT]
    chaos = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)
    client = pair.client("primary")

    def find_counter():
        last = client.call("HARBOR.POSITION", "key")[1]
        entries = client.call("HARBOR.LOG", 0, max(1, last - 100), 100)
        return next((effect[1] for entry in entries for effect in entry[2]
                     if effect[1].endswith(b"}counter")), None)

    try:
        client.call("INCRBY", wait_until(find_counter), 1000)
    finally:
        chaos.terminate()
    output = chaos.communicate(timeout=300)[0]
    assert chaos.returncode == 1 and "counter: version" in output, output
    assert "counter" in (pair.dir / "chaos-evidence.txt").read_text()


def test_one_primary_is_left_after_both_sites_are_promoted(tmp_path, ports):
    done = harbor("chaos", "--dir", tmp_path / "pair", "--base-port", ports.base, "--seed", 1,
                  "--logs", 2, "--seconds", 2, "--round-seconds", 2, "--faults", "rival", *LIGHT,
                  "--json", timeout=900)
    report = json.loads(done.stdout)
    assert report["ok"] and report["fault_rival"] > 0


@pytest.mark.parametrize("fault", ["stutter", "cpu", "path", "overrun"])
def test_promises_hold_with_slow_nodes_and_past_the_tolerance(tmp_path, ports, fault):
    done = harbor("chaos", "--dir", tmp_path / "pair", "--base-port", ports.base, "--seed", 1,
                  "--logs", 2, "--seconds", 2, "--faults", fault, *LIGHT, "--json", timeout=900)
    report = json.loads(done.stdout)
    assert report["ok"] and report[f"fault_{fault}"] > 0
