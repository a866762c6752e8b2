"""examples/pay_once.py: as the manual shows it, and with TLS through a disaster."""

import json
import os
import re
import ssl
import subprocess
import sys

from harness import HARBOR, ROOT, wait_until


def test_the_page_on_paying_once_shows_the_real_script_and_output(start_pair, tmp_path):
    page = (ROOT / "docs/applications/paying-once.md").read_text()
    assert re.search(r"```lua\n(.*?)```", page, re.S)[1] in (
        ROOT / "examples/pay_once.py").read_text()

    pair = start_pair(dr=14)
    for name, target in (("demo", pair.dir), ("examples", ROOT / "examples"), ("harbor", HARBOR)):
        (tmp_path / name).symlink_to(target)
    servers = ",".join(pair.processes(site, "node")[0]["client"] for site in ("primary", "dr"))
    session = "".join(re.findall(r"```console\n(.*?)```", page, re.S))
    lines = session.replace("127.0.0.1:7000,127.0.0.1:7100", servers).splitlines()
    commands = "\n".join(line[2:] for line in lines if line.startswith("$ "))
    ran = subprocess.run(["bash", "-ec", commands], cwd=tmp_path, stdout=subprocess.PIPE, text=True,
                         env=os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}, timeout=180)
    assert ran.stdout.splitlines() == [line for line in lines if not line.startswith("$ ")]


def test_the_example_runs_unchanged_through_a_disaster(init_site, tmp_path):
    shape = ["--nodes", 3, "--code", "3x", "--logs", 2, "--secure"]
    dr = init_site("dr", "--role", "standby", *shape)
    east = init_site("east", "--role", "primary", *shape, "--peer", dr.config)
    password, authorities = tmp_path / "pay.password", tmp_path / "authorities.crt"
    password.write_text("secret\n")
    authorities.write_text("".join((site.tls_dir / "ca.crt").read_text() for site in (dr, east)))
    for site in (dr, east):
        for user in (["pay", "--confirm"], ["look", "--local"]):
            site.run("user", "add", "--file", *user, "--access", "read-write",
                     "--password-file", password)
        site.start_all()
    servers = ",".join(site.processes("node")[0]["client"] for site in (dr, east))

    def pay(key, timeout=120):
        return subprocess.Popen(
            [sys.executable, ROOT / "examples/pay_once.py", servers, "alice", key, "100",
             "--ca", authorities, "--user", "pay", "--password-file", password,
             "--timeout", str(timeout)], stdout=subprocess.PIPE, text=True)

    def balance_after(process):
        output = process.communicate(timeout=180)[0]
        return json.loads(output)["balance"] if process.returncode == 0 else None

    def read(site, key):
        tls = ssl.create_default_context(cafile=authorities)
        return site.client(tls=tls, auth=("look", "secret")).call("GET", "{alice}:" + key)

    assert balance_after(pay("confirmed")) == -100
    east.run("peer", "pause", "dr")
    wait_until(lambda: all("is paused" in json.dumps(log) for log in east.status()["logs"]))
    stranded = pay("stranded")
    try:
        wait_until(lambda: read(east, "receipt:stranded"), "the payment that DR will lack")
        for name in list(east.running):
            east.kill(name)
        dr.run("promote", "--yes", "--force")  # It was paused.

        # The payment is made again at DR, but nothing is confirmed while it is the only site.
        wait_until(lambda: read(dr, "receipt:stranded"), "the payment to be made again")
        assert balance_after(pay("alone", timeout=1)) is None
        assert stranded.poll() is None

        east.start_all().run("rejoin", "--from", "dr", "--export", tmp_path / "lost.jsonl")
        assert balance_after(stranded) == -200
    finally:
        stranded.kill()
    keys = ("confirmed", "alone", "later")
    assert [balance_after(pay(key)) for key in keys] == [-100, -300, -400]
    assert read(east, "balance") == read(dr, "balance") == b"-400"

    # The operator may decide to go on with one site.
    for name in list(east.running):
        east.kill(name)
    dr.run("peer", "remove", "east")
    assert balance_after(pay("refused", timeout=1)) is None
    dr.run("user", "set", "pay", "--no-confirm")
    assert balance_after(pay("one site")) == -500


def test_a_payment_that_is_waiting_when_confirming_ends_gets_the_warning(start_pair):
    pair = start_pair(dr=14, logs=1, settings={"clients.confirm_timeout": "60s"})
    password = pair.add_confirming_user()
    pair.link("--cut")
    with subprocess.Popen(
            [sys.executable, ROOT / "examples/pay_once.py", pair.process("primary-0")["client"],
             "alice", "late", "100", "--user", "default", "--password-file", password],
            stderr=subprocess.PIPE, text=True) as payment:
        client = pair.client("primary")
        wait_until(lambda: client.call("EXISTS", "{alice}:receipt:late"), "the payment")
        pair.run("primary", "user", "set", "default", "--no-confirm")
        assert "does not confirm" in payment.communicate()[1]
