"""The benchmark scripts run, at their smallest. Nothing here asserts a speed."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness import HARBOR
from testkit.launcher.shell import wait_for

ROOT = Path(__file__).resolve().parents[2]
PROGRAMS = ["--harbor", Path(HARBOR).resolve(), "--client", Path(HARBOR).resolve()]


def python(*arguments):
    return subprocess.Popen([sys.executable, "-B", *map(str, arguments)], cwd=ROOT, text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def finish(process, expect=0):
    output = process.communicate(timeout=600)[0]
    assert process.returncode == expect, output
    return output


def figures_of(script, tmp_path, ports, *arguments):
    finish(python(f"bench/{script}.py", *arguments, *PROGRAMS, "--seconds", 1, "--no-peers",
                  "--dir", tmp_path, "--base-port", ports.base, "--json", tmp_path / "out.json"))
    return json.loads((tmp_path / "out.json").read_text())


def test_costs_counts_the_calls_of_both_sites(ports):
    output = finish(python("bench/costs.py", *PROGRAMS, "--nodes", 4, "--logs", 2, "--rate", 1000,
                           "--accounts", 2000, "--settle-seconds", 1, "--seconds", 1,
                           "--base-port", ports.base))
    assert re.findall(r"(?m)^(\w+): [\d.]+ .* blocks.append \d+", output) == ["primary", "dr"]


def test_depth_pays_on_the_primary_and_on_the_promoted_dr(tmp_path, ports):
    rows = figures_of("depth", tmp_path, ports, "ledger", "promoted", "--keys", 20_000,
                      "--memory-mib", 64, "--times-cache", 0.1)
    assert list(rows) == ["fill", "ledger", "promoted"]
    assert rows["fill"]["keys and values, in times the memory"] == pytest.approx(0.1, rel=0.01)
    assert "file reads for each, by the other holders" in rows["promoted"]


def test_targets_gives_the_lag_and_names_stages(tmp_path, ports):
    row = figures_of("targets", tmp_path, ports, "healthy", "--scale", 0.01, "--fill", 0)["healthy"]
    assert row["worst log's lag, max ms"] >= 40
    assert re.search(r"disk_sync \d+ on (primary|dr)-\d", row["stages"])


def test_stall_lag_gives_the_three_figures(tmp_path, ports):
    output = finish(python("bench/stall_lag.py", "healthy", "--scale", 0.01, *PROGRAMS, "--dir",
                           tmp_path, "--base-port", ports.base))
    medians = {name: int(ms) for name, ms in re.findall(r"^healthy: (\w+) p50, p99 +(\d+)", output,
                                                        re.M)}
    assert 0 < medians["exposure"] < medians["any"] <= medians["owner"]


def test_queues_checks_its_replies_and_gives_a_rate(tmp_path, ports):
    output = finish(python("bench/queues.py", "--loads", "priorities", "--keys", 2, "--sizes", 10,
                           "--seconds", 1, "--in-flight", 20, *PROGRAMS[:2], "--dir", tmp_path,
                           "--base-port", ports.base))
    assert re.search(r"^priorities 10 harbor: \d", output, re.M)


def test_start_times_a_start_and_a_restart(tmp_path, ports):
    output = finish(python("bench/start.py", "3+14", *PROGRAMS[:2], "--dir", tmp_path,
                           "--base-port", ports.base))
    assert re.findall(r"^3\+14 (\w+): seconds .* etcd calls [1-9]", output, re.M) == [
        "start", "restart"]


@pytest.fixture
def fleet(tmp_path, ports, request):
    """A function that plays a phase on the servers, and on the client unless it is left out."""
    plan = ["-m", "testkit.fleet", tmp_path / "plan"]
    servers = [f"127.0.0.{number}" for number in range(2, 11)]
    finish(python(*plan, "plan", *PROGRAMS, "--primary", *servers[:4], "--dr", *servers[4:],
                  "--clients", "load", "--primary-nodes", 4, "--dr-nodes", 18, "--rate", 400,
                  "--accounts", 2000, "--fill-writes", 100, "--seconds", 12, "--calm", 8,
                  "--tail", 0, "--period", 4, "--listen=", "--base-port", ports.base,
                  *getattr(request, "param", [])))

    def play(*phase, client=True):
        return [python(*plan, *phase, "--me", place, "--data", tmp_path / f"data{place}",
                       "--out", tmp_path / "out" / str(place))
                for place in range(len(servers) + client)]

    try:
        list(map(finish, play("start")))
        yield play
    finally:
        list(map(finish, play("stop")))


def test_hosts_play_one_schedule_and_the_report_merges_it(fleet, tmp_path):
    assert (tmp_path / "data0" / "data" / "primary-0").is_dir()
    list(map(finish, fleet("fill")))
    list(map(finish, fleet("run")))
    assert "'confirmed': " in list(map(finish, fleet("restart")))[-1]
    list(map(finish, fleet("check")))
    table = finish(python("-m", "testkit.fleet.report", tmp_path / "out", *PROGRAMS[2:]))
    assert "| Scheduled faults that took place | 2 of 2 |" in table
    assert "| Records that passed | 2 of 2 |" in table
    assert re.search(r"Worst log, \*exposure\*: p99 ms\*\* \| \*\*\d", table)
    assert "| Hosts: the median; 90%; the highest |" in table


@pytest.mark.parametrize("fleet", [["--witness", "--encrypt", "--clients", "127.0.0.11",
                                    "--seconds", 11, "--promoted-seconds", 12]], indirect=True)
def test_with_a_witness_dr_promotes_itself_and_takes_the_load(fleet, tmp_path):
    for phase in (["fill"], ["run", "--disaster"], ["promote"], ["check"]):
        list(map(finish, fleet(*phase)))
    table = finish(python("-m", "testkit.fleet.report", tmp_path / "out", *PROGRAMS[2:]))
    assert re.search(r"\| From the disaster to a write, unattended, s \| \d", table)
    assert "| Records that passed | 3 of 3 |" in table


@pytest.mark.parametrize("fleet", [["--depth", "--primary-nodes", 16, "--logs", 4, "--seconds", 20,
                                    "--period", 12, "--slow-share", 0]], indirect=True)
def test_the_depth_run_loses_disks_in_turn_and_reports_sizes(fleet, tmp_path):
    for phase in ("fill", "run", "check"):
        list(map(finish, fleet(phase)))
    table = finish(python("-m", "testkit.fleet.report", tmp_path / "out", *PROGRAMS[2:]))
    ended, began = map(int, re.search(r"seconds in them \| (\d+); (\d+);", table).groups())
    assert began >= 1 and began - ended <= 1
    assert "| Scheduled faults that took place | 1 of 1 |" in table
    assert "| Records that passed | 2 of 2 |" in table
    assert "| Kept log, primary: most MB" in table and "| etcd's file, dr: most MB" in table


def test_servers_stop_early_if_a_host_is_missing_or_no_load_flows(fleet, tmp_path):
    hosts = fleet("run", "--wait", 5, client=False)
    outputs = [host.communicate(timeout=600)[0] for host in hosts]
    assert all(host.returncode == 1 for host in hosts)
    assert "never ready:" in outputs[0] and outputs[0].split()[-1] == "load"

    *hosts, client = fleet("run")
    wait_for((tmp_path / "out" / str(len(hosts)) / "run0-start.jsonl").exists, "the start")
    client.terminate()
    client.communicate(timeout=60)
    outputs = [host.communicate(timeout=600)[0] for host in hosts]
    assert any("the load is not flowing" in output for output in outputs)
