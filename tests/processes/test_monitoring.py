import json
import re
import subprocess
import urllib.request

import pytest

from harness import HARBOR, ROOT, wait_until

RULES = ROOT / "monitoring" / "alerts.yml"


@pytest.fixture(scope="module")
def watched(start_module_pair):
    """Shared by the tests below. Each leaves it current, but for the last."""
    pair = start_module_pair(primary=4, dr=14, link_rtt_ms=2)
    pair.client("primary").pipeline([("SET", f"key:{i}", "x" * 100) for i in range(200)])
    wait_until(lambda: pair.status("primary")["current"] and pair.status("dr")["current"])
    wait_until(lambda: "harbor_relayed_lag_seconds" in metric_names(pair), "a relay's answer")
    return pair


def fetch(pair, node, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{pair.process(node)['http']}{path}", timeout=60) as reply:
        return reply.read().decode()


def promtool(*args, text=None):
    done = subprocess.run(["promtool", *args], input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def scrape_all(pair):
    return [fetch(pair, node["name"], "/metrics") for node in pair.processes(kind="node")]


def metric_names(pair):
    return set(re.findall(r"^# TYPE (\w+)", "".join(scrape_all(pair)), re.MULTILINE))


def topics(status):
    return {advice["topic"] for advice in status["advice"]}


def test_alert_rules_pass_their_tests():
    promtool("check", "rules", RULES)
    promtool("test", "rules", RULES.with_name("alerts_test.yml"))


def test_live_metrics_pass_promtool_and_count_the_writes(watched):
    scrapes = scrape_all(watched)
    for text in scrapes:
        promtool("check", "metrics", text=text)
    writes = re.findall(r"^harbor_client_writes_total{.*} (\S+)", "".join(scrapes), re.MULTILINE)
    assert sum(map(float, writes)) == 200


def test_stages_are_timed(watched):
    counts = re.findall(r'^harbor_stage_seconds_count{.*stage="(\w+)".*} (\S+)',
                        "".join(scrape_all(watched)), re.MULTILINE)
    timed = {stage for stage, count in counts if float(count) > 0}
    assert timed >= {"commit", "disk_sync", "loop_delay", "ship_wait"}
    manual = (ROOT / "docs/reference/monitoring.md").read_text()
    assert [stage for stage in timed if f"`{stage}`" not in manual] == []


def test_rules_use_only_metrics_that_exist(watched):
    used = set(re.findall(r"(?<![:\w])harbor_\w+", RULES.read_text()))
    assert len(used) > 10
    assert used - metric_names(watched) == set()


def test_the_manual_lists_every_metric_and_alert(watched):
    manual = (ROOT / "docs/reference/monitoring.md").read_text()
    listed = set(re.findall(r"`((?:harbor|process)_\w+)`", manual))
    assert listed == metric_names(watched)
    alerts = set(re.findall(r"alert: (\w+)", RULES.read_text()))
    assert set(re.findall(r"`(Harbor[A-Z]\w+)`", manual)) == alerts


def test_a_node_gives_the_same_report_as_the_verb(watched):
    assert fetch(watched, "dr-5", "/healthz") == "alive\n"
    assert fetch(watched, "dr-5", "/readyz") == "ready\n"
    served = json.loads(fetch(watched, "dr-5", "/api/status"))
    printed = watched.status("dr")
    assert served.keys() == printed.keys()
    assert [node["name"] for node in served["nodes"]] == watched.names("dr")


def test_watch_prints_one_report_after_another(watched):
    command = [HARBOR, "status", "-c", watched.config("primary"), "--json", "--watch"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as watching:
        first, second = (json.loads(watching.stdout.readline()) for _ in range(2))
        watching.terminate()
    assert second["time_ms"] > first["time_ms"]


def test_idle_logs_do_not_hold_back_the_complete_time(watched):
    began = watched.status("dr")["time_ms"]
    wait_until(lambda: (watched.status("dr")["complete_through_ms"] or 0) > began)


def test_a_cut_link_shows_on_both_sides(watched):
    watched.link("--cut")
    watched.client("primary").call("SET", "after-the-cut", "x")
    wait_until(lambda: "lag" in topics(watched.status("primary")))
    wait_until(lambda: "source" in topics(watched.status("dr")))
    assert watched.status("primary")["peers"]["dr"]["entries_behind"] > 0
    for cluster in ["primary", "dr"]:
        assert "NOT CURRENT" in watched.run(cluster, "status", "--check", expect=1).stdout
    watched.link("--heal")
    wait_until(lambda: watched.run("primary", "status", "--check", expect=None).returncode == 0)


def test_reports_with_the_other_site_and_etcd_gone(watched):
    owner = wait_until(lambda: watched.status("dr")["logs"][0]["owner"])
    watched.kill(*watched.names("primary"), *watched.names("primary", "etcd"))
    watched.kill(*watched.names("dr", "etcd"), owner)
    status = watched.status("dr")
    assert not status["etcd_answers"] and not status["current"]
    assert {"etcd", "no-owner"} <= topics(status)
    assert [node["name"] for node in status["nodes"] if node["state"] != "up"] == [owner]
    assert status["logs"][0]["last"] is None
    assert any(log["last"] for log in status["logs"])
    assert "neither etcd" in watched.run("primary", "status", expect=1).stderr
