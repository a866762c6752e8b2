"""An operator's ordinary work, under load."""

import collections
import ssl

from harness import Writer, wait_until


def owners(pair, cluster):
    return collections.Counter(log["owner"] for log in pair.status(cluster)["logs"])


def assert_nothing_lost(pair, writer):
    pair.wait_mirrored()
    for cluster in ("primary", "dr"):
        pair.assert_holds(cluster, writer.acknowledged)


def test_added_nodes_take_their_share_of_the_logs(start_pair, ports):
    pair = start_pair(logs=18, dr=14)
    with Writer(pair.client("primary")) as writer:
        writer.wait_for_more()
        pair.run("primary", "nodes", "add", "--nodes", 2, "--base-port", ports.base)
        pair.run("dr", "nodes", "add", "--nodes", 4, "--base-port", ports.base + 100)
        pair.start("primary-4", "primary-5", "dr-14", "dr-15", "dr-16", "dr-17")
        wait_until(lambda: owners(pair, "primary") == dict.fromkeys(pair.names("primary"), 3),
                   "three logs on each primary node")
        wait_until(lambda: owners(pair, "dr") == dict.fromkeys(pair.names("dr"), 1),
                   "one log on each DR node")
        writer.wait_for_more()
    assert (writer.error_replies, writer.broken_connections) == ([], 0)
    assert_nothing_lost(pair, writer)


def test_a_rolling_restart_costs_clients_only_a_reconnect(start_pair):
    pair = start_pair(dr=15)
    with Writer(pair.client("primary")) as writer:
        for cluster in ("primary", "dr"):
            for name in pair.names(cluster):
                pair.stop(name)
                assert f"{name} has stopped" in pair.log_of(name)
                assert name not in owners(pair, cluster)
                pair.start(name)
                wait_until(lambda: all(n["state"] == "up" for n in pair.status(cluster)["nodes"]))
                writer.wait_for_more(20)
    assert writer.error_replies == []
    assert writer.broken_connections <= len(pair.names("primary"))
    assert_nothing_lost(pair, writer)


def counted_stripes(pair, cluster):
    stripes = pair.status(cluster)["stripes"]
    return stripes["unreadable"] is not None and stripes


def test_losing_a_whole_failure_domain_loses_nothing(start_pair):
    # Each DR domain has more nodes than the code may lose, so this holds only by placement.
    pair = start_pair(primary=15, dr=25, domains=5, logs=8)
    lost = [node["name"] for node in pair.processes(kind="node") if node["domain"] == "rack-0"]
    assert len(lost) == 3 + 5
    with Writer(pair.client("primary")) as writer:
        writer.wait_for_more(200)
        for cluster in ("primary", "dr"):
            pair.run(cluster, "checkpoint")
        writer.wait_for_more(200)
        pair.kill(*lost, "primary-etcd-0", "dr-etcd-0")
        pair.wipe(*lost)
        writer.wait_for_more(200)
    assert_nothing_lost(pair, writer)
    for cluster in ("primary", "dr"):
        assert wait_until(lambda: counted_stripes(pair, cluster))["unreadable"] == 0


def test_certificates_are_replaced_with_no_restart(init_site):
    dr = init_site("dr", "--role", "standby", "--code", "rs(2,1)", "--logs", 2)
    primary = init_site("primary", "--role", "primary", "--secure", "--peer", dr.config)
    dr.start_all()
    primary.start_all()
    login = {"tls": ssl.create_default_context(cafile=primary.tls_dir / "ca.crt"),
             "auth": ("admin", (primary.tls_dir / "admin.password").read_text().strip())}

    def shows_its_file(node):
        host, port = node["client"].split(":")
        on_disk = (primary.tls_dir / "members" / f"{node['name']}.crt").read_text()
        return ssl.get_server_certificate((host, int(port))) == on_disk

    old = (primary.tls_dir / "members/primary-0.crt").read_text()
    with Writer(primary.client(**login)) as writer:
        writer.wait_for_more()
        for site in (primary, dr):
            site.run("certs", "issue")
        wait_until(lambda: all(map(shows_its_file, primary.processes("node"))), "new certificates")
        writer.wait_for_more()
    assert (primary.tls_dir / "members/primary-0.crt").read_text() != old
    assert (writer.error_replies, writer.broken_connections) == ([], 0)

    client, reader = primary.client(**login), dr.client()
    for key in list(writer.acknowledged)[-20:]:
        assert client.call("HARBOR.WAIT", key, "dr", 60_000) == 1
        assert reader.call("GET", key) == writer.acknowledged[key]
    primary.run("checkpoint")
