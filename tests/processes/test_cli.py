"""The harbor command, without a running cluster."""

import re
import socket
import stat

import pytest

from harness import ROOT, harbor, harbor_json


def verbs(*group):
    listing = harbor(*group, "--help").stdout.partition("Subcommands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"^  (\S+)", listing, re.MULTILINE):
        yield (*group, name)
        yield from verbs(*group, name)


def test_every_verb_has_help_with_an_example():
    found = list(verbs())
    assert {("up",), ("log", "read")} <= set(found)
    for verb in found:
        example = harbor(*verb, "--help").stdout.partition("Example:\n")[2]
        assert "harbor " + " ".join(verb) in example, verb


def test_the_manuals_peer_add_with_addresses_parses(tmp_path):
    [line] = re.findall(r"`harbor (peer add [^`]*--address[^`]*)`",
                        (ROOT / "docs/operating/deploy.md").read_text())
    # It gets as far as its missing file.
    assert "primary.toml" in harbor(*line.split(), expect=2, cwd=tmp_path).stderr.splitlines()[0]


@pytest.mark.parametrize("args, cause", [
    ([], "Usage"),
    (["frobnicate"], "frobnicate"),
    (["up"], "--dir"),
    (["up", "--dir", "d", "--dr", "13"], "--dr"),
    (["up", "--dir", "d", "--base-port", "65000"], "lower base port"),
    (["up", "--dir", "d", "--domains", "3"], "failure domain"),
    (["up", "--dir", "d", "--set", "log.retenton=1s"], "did you mean 'log.retention'"),
    (["up", "--dir", "d", "--set", "dr:repair.delay=10"], "not a time with a unit"),
    (["down", "--dir", "d"], "holds no clusters"),
    (["link", "--dir", "d", "--cut", "--heal"], "--heal"),
    (["checkpoint", "-c", "missing.toml"], "missing.toml"),
    (["init", "-c", "a.toml", "--role", "standby", "--nodes", "5"], "at least 14 nodes"),
])
def test_bad_usage_names_the_cause_and_writes_nothing(tmp_path, args, cause):
    assert cause in harbor(*args, expect=2, cwd=tmp_path).stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("args, nodes, note", [
    ([], 6, "the power did not fail everywhere at once"),
    (["--nodes", 4], 4, "if any node stays off"),
    (["--nodes", 5], 5, "if more than 1 node stays off"),
    (["--nodes", 6, "--hosts", "127.0.0.1/a,127.0.0.2/a,127.0.0.3/b"], 6, "if any node stays off"),
    (["--nodes", 10], 10, None),
    (["--code", "rs(10,4)"], 18, None),
])
def test_the_check_says_what_few_nodes_give_up(init_site, args, nodes, note):
    verdict, *notes = init_site("east", "--role", "primary", *args).run(
        "config", "check").stdout.splitlines()
    assert verdict.endswith(f"{nodes} nodes.")
    assert [note in line for line in notes] == [True] if note else notes == []


def test_a_mistake_in_the_file_is_named_with_its_line(init_site):
    site = init_site("east", "--role", "primary")
    lines = site.config.read_text().splitlines()
    number = next(i for i, line in enumerate(lines) if line.startswith("# retention"))
    lines[number] = 'retenton = "5min"'
    site.config.write_text("\n".join(lines))
    error = site.run("node", "east-0", expect=2).stderr
    assert f"east.toml:{number + 1}: unknown key 'retenton'" in error


def test_a_port_in_use_is_named(init_site, ports, tmp_path):
    site = init_site("east", "--role", "primary")
    host, port = site.processes("node")[0]["http"].split(":")
    with socket.create_server((host, int(port))):
        error = site.run("node", "east-0", expect=1).stderr
    assert f"{host}:{port}, the HTTP port of east-0: Address already in use" in error

    with socket.create_server(("127.0.0.1", ports.base + 103)):
        error = harbor("up", "--dir", tmp_path / "d", "--base-port", ports.base, expect=1).stderr
    assert f"{ports.base + 103}, the client port of dr-3: Address already in use" in error
    assert not (tmp_path / "d").exists()


def test_a_node_needs_tls_and_users_beyond_loopback(init_site, tmp_path):
    site = init_site("east", "--role", "primary", "--listen", "0.0.0.0")
    assert "beyond loopback" in site.run("node", "east-0", expect=2).stderr
    site.run("user", "add", "--file", "ann", "--access", "admin",
             "--password-file", tmp_path / "password")
    assert "beyond loopback" in site.run("node", "east-0", expect=2).stderr


def test_a_host_name_that_resolves_to_loopback_is_refused(init_site):
    # Like a machine's own name in a new Debian's /etc/hosts, this resolves to 127.0.1.1.
    site = init_site("east", "--role", "primary", "--hosts", "0x7f000101", "--nodes", 3,
                     "--domain-per-node")
    for process in (("node", "east-0"), ("etcd", "east-etcd-0")):
        assert "resolves to 127.0.1.1 here" in site.run(*process, expect=2).stderr


def test_init_describes_many_machines_and_never_overwrites(tmp_path):
    hosts = [f"machine{i}.invalid/rack{i % 10}" for i in range(50)]
    config = tmp_path / "dr.toml"
    init = ["init", "-c", config, "--role", "standby", "--nodes", 200, "--hosts", *hosts]
    output = harbor(*init).stdout

    mine = harbor_json("config", "list", "-c", config, "--host", "machine1.invalid")
    assert [process["kind"] for process in mine] == ["etcd"] + ["node"] * 4
    assert {process.get("domain") for process in mine} == {None, "rack1"}

    password = (tmp_path / "dr-tls/admin.password").read_text().strip()
    assert password not in output + config.read_text()
    for secret in [tmp_path / "dr-tls/admin.password", *tmp_path.rglob("*.key")]:
        assert stat.S_IMODE(secret.stat().st_mode) == 0o600
    assert not config.stat().st_mode & stat.S_IRWXO

    authority = (tmp_path / "dr-tls/ca.key").read_bytes()
    assert "exists" in harbor(*init, expect=1).stderr
    config.unlink()
    harbor(*init, expect=1)
    assert (tmp_path / "dr-tls/ca.key").read_bytes() == authority


def test_additions_keep_the_operators_comments(init_site, tmp_path):
    site = init_site("east", "--role", "primary")
    before = site.config.read_text() + "# Ask the night shift first."
    site.config.write_text(before)
    site.run("nodes", "add", "--nodes", 2, "--base-port", site.ports.base)
    site.run("user", "add", "--file", "ann", "--access", "read-only",
             "--password-file", tmp_path / "pw")
    assert site.config.read_text().startswith(before)
    assert len(site.processes("node")) == 8
    assert (site.tls_dir / "members/east-7.key").exists()


@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
def test_changing_a_user_keeps_the_other_lines(init_site, tmp_path, line_end):
    site = init_site("east", "--role", "primary")

    def lines():
        return [line for line in site.config.read_text().splitlines() if line]

    for name in ("ann", "bob"):
        site.run("user", "add", "--file", name, "--access", "admin",
                 "--password-file", tmp_path / "pw")
        site.config.write_text(f"{site.config.read_text()}# {name} ends.", newline=line_end)
    before = lines()
    site.run("user", "set", "--file", "bob", "--access", "read-only")
    assert lines() == [*before[:-3], 'access = "read-only"', *before[-2:]]
    site.run("user", "remove", "--file", "bob")
    assert lines() == [*before[:-5], "# bob ends."]
    assert "no user named" in site.run("user", "remove", "--file", "bob", expect=1).stderr
    assert "last user" in site.run("user", "remove", "--file", "ann", expect=1).stderr


def test_only_a_certificate_of_another_cluster_can_be_trusted(init_site):
    east, west = init_site("east", "--role", "primary"), init_site("west", "--role", "standby")
    trust = ("certs", "trust", "west")
    assert "not a PEM certificate" in east.run(*trust, west.tls_dir / "ca.key", expect=2).stderr
    assert "own authority" in east.run(*trust, east.tls_dir / "ca.crt", expect=2).stderr
    east.run(*trust, west.tls_dir / "ca.crt")
    assert (east.tls_dir / "peers/west.crt").read_text() == (west.tls_dir / "ca.crt").read_text()


def test_the_docs_give_every_setting_with_its_default(init_site):
    text = init_site("east", "--role", "primary").config.read_text()
    docs = (ROOT / "docs/reference/config.md").read_text()
    tables = re.findall(r"^\[(\w+)\]\n(.*?)\n\n", text[text.index("[storage]"):], re.M | re.S)
    rows = [f"| `{table}.{key}` | `{default}` |" for table, body in tables
            for key, default in re.findall(r'^# (\w+) = "?([^"\n]*)', body, re.M)]
    assert rows and [row for row in rows if row not in docs] == []
