"""A site that uses host names, when its name servers fail.

Each test runs again in a network and mounts of its own, where it is the name servers.
"""

import signal
import socket
import struct
import subprocess
import threading

from harness import wait_until
from harness.namespaces import in_namespaces

SERVERS = ("127.0.0.11", "127.0.0.12")
HOSTS = {f"dr{number}.test": f"10.77.0.{number}" for number in (1, 2, 3)}


class NameServer:
    def __init__(self, ip):
        self.silent = False
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((ip, 53))
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        while True:
            query, sender = self._socket.recvfrom(512)
            end = query.index(0, 12)
            name = f"{query[13:13 + query[12]].decode()}.test"
            record = b""
            if name in HOSTS and query[end + 1:end + 3] == b"\0\1":
                record = struct.pack(">HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(HOSTS[name])
            header = query[:2] + struct.pack(">5H", 0x8580, 1, bool(record), 0, 0)
            if not self.silent:
                self._socket.sendto(header + query[12:end + 5] + record, sender)


def start_name_servers(folder, options=""):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for ip in HOSTS.values():
        subprocess.run(["ip", "address", "add", ip, "dev", "lo"], check=True)
    texts = {"resolv.conf": "".join(f"nameserver {ip}\n" for ip in SERVERS) + options,
             "nsswitch.conf": "passwd: files\ngroup: files\nhosts: files dns\n"}
    for name, text in texts.items():
        (folder / name).write_text(text)
        subprocess.run(["mount", "--bind", folder / name, f"/etc/{name}"], check=True)
    return [NameServer(ip) for ip in SERVERS]


def init_standby(init_site):
    return init_site("dr", "--role", "standby", "--code", "3x", "--logs", 1, "--hosts", *HOSTS)


@in_namespaces
def test_a_site_is_operated_while_its_first_name_server_is_silent(init_site, tmp_path):
    servers = start_name_servers(tmp_path)
    site = init_standby(init_site).start_all()
    servers[0].silent = True
    site.run("checkpoint")

    node = site.processes("node")[0]
    site.kill(node["name"])
    site.start(node)
    log = site.dir / f"{node['name']}.log"
    wait_until(lambda: log.read_text().count("serves clients") == 2, "the node to join again")
    site.run("checkpoint")


@in_namespaces
def test_shipping_follows_nodes_that_restart_at_each_others_addresses(init_site, tmp_path):
    start_name_servers(tmp_path)
    dr = init_site("dr", "--role", "standby", "--code", "3x", "--logs", 6, "--hosts", *HOSTS,
                   "--etcd-hosts", "127.0.0.1").start_all()
    primary = init_site("primary", "--role", "primary", "--code", "3x", "--nodes", 3,
                        "--peer", tmp_path / "dr.toml").start_all()
    primary.wait_mirrored("dr")

    # Paused, the primary next dials each name at the address that it had before.
    shippers = [primary.running[node["name"]] for node in primary.processes("node")]
    for shipper in shippers:
        shipper.send_signal(signal.SIGSTOP)
    for node in dr.processes("node"):
        dr.kill(node["name"])
    first, *others = HOSTS.values()
    HOSTS.update(zip(HOSTS, [*others, first]))
    for node in dr.processes("node"):
        dr.start(node)
    dr.wait_serving()
    for shipper in shippers:
        shipper.send_signal(signal.SIGCONT)

    primary.wait_serving()
    for number in range(30):
        assert primary.client().call("SET", f"key:{number}", "after") == "OK"
    primary.wait_mirrored("dr")


@in_namespaces
def test_a_name_that_does_not_resolve_yet_is_no_mistake_in_the_file(init_site, tmp_path):
    """The units never restart after exit code 2."""
    servers = start_name_servers(tmp_path, "options timeout:1 attempts:1\n")
    site = init_standby(init_site)
    for server in servers:
        server.silent = True
    for kind in ("node", "etcd"):
        refused = site.run(kind, site.processes(kind)[0]["name"], expect=1)
        assert "cannot resolve" in refused.stderr
