"""The witness, which the first client runs, and the failover that it allows."""

import shutil
import socket
import ssl
import time
from contextlib import suppress

from ..launcher.shell import run, wait_for
from .host import Host, sleep_until
from .plan import SITES, Plan

NAME = "witness"
REPLY_SECONDS = 1
# Then the heir would pass the limit on its loss, and leave the promotion to an operator.
MAX_LOSS_SECONDS = 30


def create_witness(plan: Plan) -> None:
    """Makes its authority beforehand, since `witness add` could not tell the other hosts of it."""
    file, keys = plan.folder / f"{NAME}.toml", plan.folder / f"{NAME}-tls"
    run(plan.harbor, "init", "-c", file, "--role=primary", "--secure", "--nodes", 6,
        "--hosts", *plan.dr)
    (folder := plan.folder / NAME).mkdir()
    for name in ("ca.crt", "ca.key"):
        shutil.move(keys / name, folder)
    shutil.rmtree(keys)
    file.unlink()
    (folder / "address").write_text(f"{plan.clients[0]}:{plan.witness_port}\n")
    for site in SITES:
        run(plan.harbor, "certs", "trust", "-c", plan.file(site), NAME, folder / "ca.crt",
            "--witness")


def start_witness(host: Host) -> None:
    """Returns once a disaster would promote DR."""
    plan, folder = host.plan, host.plan.folder / NAME
    if not host.pids([NAME]):
        host.verb("primary", "witness", "add", "--address", f"{host.name}:{plan.witness_port}",
                  "--dir", folder, "--automatic", "--max-loss", f"{MAX_LOSS_SECONDS}s")
        host.launch(NAME, "witness", "--dir", folder,
                    "--listen", f"{plan.listen or host.name}:{plan.witness_port}")
    wait_for(lambda: (host.status("dr").get("witness") or {}).get("failover", {}).get("ready"),
             "the failover to be ready", poll_seconds=2)


def seconds_until_dr_writes(host: Host, disaster_at: float) -> float:
    sleep_until(disaster_at)
    wait_for(lambda: dr_takes_a_write(host.plan), "DR to promote itself",
             patience_seconds=2 * MAX_LOSS_SECONDS)
    return time.time() - disaster_at


def dr_takes_a_write(plan: Plan) -> bool:
    keys = plan.folder / "dr-tls"
    tls = ssl.create_default_context(cafile=keys / "ca.crt")
    password = (keys / "admin.password").read_text().strip()

    def write_at(name: str, port: int) -> str:
        with tls.wrap_socket(socket.create_connection((name, port), REPLY_SECONDS),
                             server_hostname=name) as node:
            node.sendall(f"AUTH admin {password}\r\nSET first-write 1\r\n".encode())
            replies = node.makefile()
            replies.readline()
            return replies.readline().strip()

    first = plan.clusters["dr"]["nodes"][0]
    with suppress(OSError):
        reply = write_at(first["host"], first["client_port"])
        if reply.startswith("-MOVED"):
            name, _, port = reply.split()[-1].rpartition(":")
            reply = write_at(name, int(port))
        return reply == "+OK"
    return False
