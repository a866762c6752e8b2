"""Stock clients, given both sites' addresses once, find the primary by themselves over TLS."""

import contextlib
import http.client
import ssl
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.client import Connection, ReplyError
from harness.tellers import LIBRARIES, OPENING, Teller, await_progress, expected_keys, finish


class Sites:
    """Two small sites, with the following user "default" and the local user "look"."""

    def __init__(self, init_site, folder, *flags):
        shape = ["--nodes", 4, "--code", "3x", "--logs", 4, "--secure"]
        self.dr = init_site("dr", "--role", "standby", *shape)
        self.east = init_site("east", "--role", "primary", *shape, "--peer", self.dr.config)
        both = self.dr, self.east
        self.password, authorities = folder / "password", folder / "authorities.crt"
        self.password.write_text("secret\n")
        authorities.write_text("".join((site.tls_dir / "ca.crt").read_text() for site in both))
        for site in both:
            for user in (["default", *flags], ["look", "--local"]):
                site.run("user", "add", "--file", *user, "--access", "read-write",
                         "--password-file", self.password)
            site.start_all()
        self.tls = ssl.create_default_context(cafile=authorities)
        self.login = {"REDIS_PASSWORD": "secret", "REDIS_CA": str(authorities)}
        self.addresses = ",".join(
            node["client"] for site in both for node in site.processes("node"))

    def client(self, site):
        return contextlib.closing(site.client(tls=self.tls, auth=("look", "secret")))

    def roles(self, site):
        """What the site's nodes answer to the HTTP check and to ROLE."""
        answers = set()
        for node in site.processes("node"):
            web = http.client.HTTPSConnection(node["http"], context=self.tls)
            with contextlib.closing(web), Connection(node["client"], tls=self.tls) as connection:
                web.request("GET", "/primary")
                connection.call("AUTH", "secret")
                answers.add((web.getresponse().status, connection.call("ROLE")[0]))
        return answers

    def await_roles(self, primary, other):
        wait_until(lambda: self.roles(primary) == {(200, b"master")}, "the primary to say so")
        wait_until(lambda: self.roles(other) == {(503, b"slave")}, "the other site to say so")


@pytest.mark.parametrize("flags, variables", [(["--confirm"], {}), ([], {"NAMES_ERA": "1"})],
                         ids=["confirming", "naming-eras"])
def test_clients_follow_a_switchover_a_disaster_and_the_old_primarys_return(
        init_site, tmp_path, flags, variables):
    sites = Sites(init_site, tmp_path, *flags)
    east, dr = sites.east, sites.dr
    with sites.client(east) as client:
        client.pipeline([("SET", *account) for account in OPENING.items()])
    with contextlib.ExitStack() as stack:
        tellers = [stack.enter_context(contextlib.closing(
            Teller(library, tmp_path, sites.addresses, sites.login | variables | {"FOLLOWS": "1"})))
            for library in LIBRARIES]
        await_progress(tellers)
        sites.await_roles(east, dr)

        east.run("switchover", "--to", "dr")
        await_progress(tellers)
        sites.await_roles(dr, east)

        # What the primary takes from now on is lost, and must not be confirmed.
        dr.run("peer", "pause", "east")
        for name in list(dr.running):
            dr.kill(name)
        east.run("promote", "--yes", "--force")  # It was paused.
        dr.start_all().run("rejoin", "--from", "east", "--export", tmp_path / "lost.jsonl")
        await_progress(tellers)
        sites.await_roles(east, dr)
        finish(tellers)

    east.wait_mirrored("dr")
    expected = expected_keys(tellers)
    for site in (east, dr):
        with sites.client(site) as client:
            assert client.pipeline([("GET", key) for key in expected]) == list(expected.values())


def test_only_a_new_read_write_user_follows_by_default(init_site, tmp_path):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1)
    password = tmp_path / "password"
    password.write_text("secret\n")
    for name, *flags in (["app", "read-write"], ["stays", "read-write", "--local"],
                         ["reader", "read-only"], ["root", "admin"],
                         ["made", "read-only"], ["unmade", "read-write"]):
        site.run("user", "add", "--file", name, "--password-file", password, "--access", *flags)
    site.run("user", "set", "--file", "made", "--follow")
    site.run("user", "set", "--file", "unmade", "--local")
    site.run("user", "set", "--file", "reader", "--access", "read-write")
    users = tomllib.loads(site.config.read_text())["users"]
    assert {user["name"] for user in users if user.get("follow")} == {"app", "made"}


def test_dbsize_never_leaves_out_a_log_that_goes_to_the_other_site(init_site, tmp_path):
    sites = Sites(init_site, tmp_path)
    with sites.client(sites.east) as client:
        client.pipeline([("SET", str(key), 1) for key in range(100)])
    owner = sites.east.status()["logs"][0]["owner"]
    [node] = [node for node in sites.east.processes("node") if node["name"] == owner]
    with (Connection(node["client"], tls=sites.tls, auth=("default", "secret")) as connection,
          ThreadPoolExecutor() as pool):
        switched = pool.submit(sites.east.run, "switchover", "--to", "dr")
        with pytest.raises(ReplyError, match="not the primary's"):
            wait_until(lambda: connection.call("DBSIZE") == 0, interval=0)
        switched.result()


def test_a_scan_misses_nothing_with_an_outdated_slot_map_that_the_standby_gave(init_site, tmp_path):
    sites = Sites(init_site, tmp_path)
    sites.await_roles(sites.east, sites.dr)
    *staying, leaving = sites.east.processes("node")

    def call(node, *command):
        with Connection(node["client"], tls=sites.tls) as connection:
            connection.call("AUTH", "secret")
            try:
                return connection.call(*command)
            except ReplyError as error:
                return str(error)

    def owners_in_the_standbys_map():
        ranges = call(sites.dr.processes("node")[0], "CLUSTER", "SLOTS")
        return 0 if isinstance(ranges, str) else len({owner[1] for _, _, owner in ranges})

    def scan(node):
        cursor, found = call(node, "SCAN", 0, "COUNT", 1000)
        assert cursor == b"0"
        return found

    keys = {b"pay:%d" % number for number in range(40)}
    for key in keys:
        wait_until(lambda: any(call(node, "SET", key, 1) == "OK" for node in [*staying, leaving]))
    sites.east.kill(leaving["name"])
    wait_until(lambda: owners_in_the_standbys_map() == 3, "a map without that node")
    sites.east.start(leaving)
    wait_until(lambda: owners_in_the_standbys_map() == 4, "a log to go to that node")
    assert {key for node in staying for key in scan(node)} == keys
