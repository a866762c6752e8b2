"""A standby takes over with no operator, and says beforehand whether it would."""

import contextlib
import time

from harness import ReplyError, wait_until
from harness.tellers import LIBRARIES, OPENING, Teller, await_progress
from test_witness import Recorder, metric, topics


def failover(pair, cluster):
    return pair.status(cluster)["witness"]["failover"]


def start_ready(start_pair, mode, limit="60s"):
    pair = start_pair(dr=16, witness=True)
    pair.run("primary", "witness", "set", mode, "--max-loss", limit)
    wait_until(lambda: failover(pair, "primary")["ready"] and failover(pair, "dr")["ready"],
               "both sites to be ready")
    return pair


def await_promotion(pair):
    wait_until(lambda: pair.status("dr")["role"] == "primary", "the promotion")


def test_following_clients_go_on_after_a_disaster(start_pair, tmp_path):
    pair = start_ready(start_pair, "--automatic")
    assert "a disaster would promote dr" in pair.run("primary", "status").stdout
    assert metric(pair, "harbor_failover_ready") == 1
    pair.client("primary").pipeline([("SET", *account) for account in OPENING.items()])
    password = pair.add_confirming_user()
    pair.run("primary", "user", "set", "default", "--no-confirm")
    addresses = ",".join(node["client"] for node in pair.processes(kind="node"))
    login = {"REDIS_PASSWORD": password.read_text().strip(), "FOLLOWS": "1"}
    with contextlib.ExitStack() as stack:
        tellers = [stack.enter_context(contextlib.closing(Teller(name, tmp_path, addresses, login)))
                   for name in LIBRARIES]
        await_progress(tellers)
        pair.kill(*pair.names("primary", None))
        struck = time.monotonic()
        await_progress(tellers)
        print(f"all libraries wrote again after {time.monotonic() - struck:.1f} s")
    assert "failed over" in pair.run("dr", "audit").stdout


def test_another_node_finishes_the_failover_and_no_confirmed_write_is_lost(start_pair):
    pair = start_ready(start_pair, "--automatic")
    pair.add_confirming_user()
    promoter = pair.status("dr")["logs"][0]["owner"]
    with (Recorder(pair, "primary", username="tester", password="secret") as plain,
          Recorder(pair, "primary", username="default", password="secret") as confirming):
        pair.link("--isolate", "primary")
        wait_until(lambda: pair.status("dr")["role"] != "standby", "the standby to close")
        pair.kill(promoter)
        await_promotion(pair)
        promoted = time.monotonic()
        plain.await_more()
        assert plain.accepted(after=promoted) == []
    pair.assert_holds("dr", dict.fromkeys(confirming.accepted(), b"paid"))


def test_the_mode_that_reports_promotes_nothing(start_pair):
    pair = start_ready(start_pair, "--report-only")
    pair.link("--isolate", "primary")
    wait_until(lambda: "would have failed over" in pair.run("dr", "audit").stdout, "the report")
    assert pair.status("dr")["role"] == "standby"

    pair.link("--heal")
    pair.link("--isolate", "witness")
    wait_until(lambda: "does not answer" in (failover(pair, "dr")["reason"] or ""), "the reason")
    assert not failover(pair, "primary")["ready"] and metric(pair, "harbor_failover_ready") == 0


def test_a_node_finishes_a_promote_that_was_killed(start_pair):
    pair = start_pair(dr=14, witness=True)
    set_witness = "primary", "witness", "set", "--automatic"
    assert "--max-loss 30s" in pair.run(*set_witness, expect=2).stderr
    assert "at least 15s" in pair.run(*set_witness, "--max-loss", "3s", expect=2).stderr
    assert failover(pair, "primary")["mode"] == "manual"

    pair.link("--isolate", "primary")
    with pair.harbor.launch(pair.dir / "promote.log", "promote", "-c", pair.dir / "dr.toml",
                            "--yes") as promote:
        wait_until(lambda: pair.status("dr")["role"] != "standby", "the standby to close")
        promote.kill()
    await_promotion(pair)
    assert pair.client("dr").call("SET", "key", "new") == "OK"


def test_a_pact_that_was_dropped_by_force_is_ended_later(start_pair):
    pair = start_pair(dr=14, witness=True)
    pair.link("--isolate", "primary")
    pair.run("primary", "witness", "remove", "--force")
    assert "dropped by force" in topics(pair, "primary")["witness"]
    pair.link("--heal")
    wait_until(lambda: "witness" not in topics(pair, "primary"), "the pact to end")


def test_payments_go_on_while_one_site_is_alone(start_pair):
    pair = start_ready(start_pair, "--automatic")
    pair.add_confirming_user()
    when_available = "user", "set", "default", "--confirm-when-available"
    assert "a file cannot hold it" in pair.run("primary", "user", "add", "app", "--access", "admin",
                                               "--password-file", pair.dir / "new", "--file",
                                               "--confirm-when-available", expect=1).stderr
    pair.run("primary", *when_available)

    def pays(cluster, key):
        try:
            return pair.client(cluster, auth=("default", "secret")).call("SET", key, "paid") == "OK"
        except (ReplyError, OSError):
            return False

    pair.link("--cut")
    wait_until(lambda: pays("primary", "alone"), "a payment without DR")
    assert "only this site" in topics(pair, "primary")["alone"]
    assert pair.status("primary")["witness"]["alone_ms"] > 0
    assert "answered users alone" in pair.run("primary", "witness", "remove", expect=1).stderr
    pair.link("--heal")
    wait_until(lambda: failover(pair, "primary")["ready"], "the next pact")
    assert pair.status("primary")["witness"]["alone_ms"] is None

    pair.kill(*pair.names("primary", None))
    struck = time.monotonic()
    wait_until(lambda: pays("dr", "later"), "a payment after the failover")
    print(f"payments went on after {time.monotonic() - struck:.1f} s")
    pair.assert_holds("dr", {"alone": b"paid", "later": b"paid"})
