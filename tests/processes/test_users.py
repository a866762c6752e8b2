"""Users come, change and go while the nodes run."""

import base64
import contextlib
import ssl
import stat
import tomllib
import urllib.error
import urllib.request

import pytest

from harness import Connection, ReplyError, Writer, wait_until


def admin_login(site):
    return "admin", (site.tls_dir / "admin.password").read_text().strip()


@pytest.fixture
def site(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--secure").start_all()
    site.tls = ssl.create_default_context(cafile=site.tls_dir / "ca.crt")
    site.admin = admin_login(site)
    site.nodes = site.processes("node")
    return site


def give_password(site, verb, name, password, *more):
    (site.dir / "password").write_text(password)
    site.run("user", verb, name, "--password-file", site.dir / "password", *more)
    return name, password


def admissions(site, login):
    """Whether each client port and each HTTP port takes the login."""
    basic = "Basic " + base64.b64encode(":".join(login).encode()).decode()
    for node in site.nodes:
        with Connection(node["client"], tls=site.tls) as connection:
            connection.send(("AUTH", *login))
            yield connection.read() == "OK"
        request = urllib.request.Request(f"https://{node['http']}/metrics",
                                         headers={"Authorization": basic})
        try:
            urllib.request.urlopen(request, context=site.tls).close()
            yield True
        except urllib.error.HTTPError as error:
            assert error.code == 401
            yield False


def connect(site, login):
    wait_until(lambda: all(admissions(site, login)), "every port to take the login")
    return Connection(site.nodes[0]["client"], tls=site.tls, auth=login)


def assert_closed(connection):
    with connection, pytest.raises(OSError) as ended:
        connection.read()
    assert not isinstance(ended.value, TimeoutError)


def test_a_change_closes_only_that_users_connections(site):
    with Writer(site.client(tls=site.tls, auth=site.admin)) as writer:
        old = give_password(site, "add", "app", "first", "--access", "read-write")
        connection = connect(site, old)

        new = give_password(site, "set", "app", "second")
        assert_closed(connection)
        connection = connect(site, new)
        assert not any(admissions(site, old))

        site.run("user", "set", "app", "--access", "read-only")
        assert_closed(connection)
        connection = connect(site, new)
        with pytest.raises(ReplyError, match="NOPERM"):
            connection.call("SET", "key", "value")

        site.run("user", "remove", "app")
        assert_closed(connection)
        wait_until(lambda: not any(admissions(site, new)), "every port to refuse the login")
        writer.wait_for_more()
    assert (writer.error_replies, writer.broken_connections) == ([], 0)


def test_a_broken_file_changes_nothing_and_one_without_users_lets_nobody_in(site):
    good = site.config.read_text()
    connection = connect(site, site.admin)
    try:
        site.config.write_text(good + "[[users")
        wait_until(lambda: "keeping the users" in (site.dir / "east-0.log").read_text())
        assert connection.call("PING") == "PONG"
        assert all(admissions(site, site.admin))

        before, _, entry = good.partition("\n[[users]]\n")
        site.config.write_text(before + entry[entry.index("\n\n"):])
        assert_closed(connection)
        wait_until(lambda: not any(admissions(site, site.admin)), "every port to refuse the login")
        with pytest.raises(ReplyError, match="NOAUTH"):
            site.client(tls=site.tls).call("GET", "key")
    finally:
        site.config.write_text(good)
    connect(site, site.admin).close()


@pytest.mark.parametrize("saved", ["secret\r\n", "\ufeffsecret\r\n"])
def test_a_password_file_may_be_saved_on_windows(site, saved):
    give_password(site, "add", "app", saved, "--access", "read-write")
    with connect(site, ("app", "secret")):
        site.run("bench", "--rate", 10, "--seconds", 1, "--lag", "none", "--user", "app",
                 "--password-file", site.dir / "password")


def admits(pair, cluster, login):
    answers = []
    for node in pair.processes(cluster, "node"):
        with contextlib.suppress(ConnectionError), Connection(node["client"]) as connection:
            connection.send(("AUTH", *login))
            answers.append(connection.read() == "OK")
            continue
        answers.append(None)
    return set(answers)


def advice_on_users(pair, cluster):
    advice = pair.status(cluster)["advice"]
    return " ".join(one["problem"] for one in advice if one["topic"] == "users")


def change(pair, cluster, verb, name, password, *more):
    (pair.dir / "password").write_text(password)
    return pair.run(cluster, "user", verb, name, "--password-file", pair.dir / "password", *more)


def test_one_command_changes_both_sites_and_outlasts_a_disaster_and_a_lost_etcd(start_pair):
    pair = start_pair(dr=14, logs=2, link_rtt_ms=2)
    for cluster in ("primary", "dr"):
        change(pair, cluster, "add", "leaked", "old", "--access", "admin", "--file")
    said = change(pair, "primary", "add", "app", "first", "--access", "read-write")
    assert (said.stdout, said.stderr) == ("Added the user app at primary and dr.\n", "")
    change(pair, "dr", "add", "app", "first", "--access", "read-write")
    assert change(pair, "primary", "set", "app", "second").stderr == ""
    assert pair.run("primary", "user", "remove", "leaked").stderr == ""
    assert "last user" in pair.run("primary", "user", "remove", "app", expect=1).stderr

    pair.kill(*pair.names("primary", None), *pair.names("dr", None))
    pair.wipe(*pair.names("dr", "etcd"))
    assert "--file" in pair.run("dr", "user", "remove", "app", expect=1).stderr
    pair.start(*pair.names("dr"))

    def metrics_status(login):
        basic = "Basic " + base64.b64encode(login.encode()).decode()
        request = urllib.request.Request(f"http://{pair.process('dr-0')['http']}/metrics",
                                         headers={"Authorization": basic})
        try:
            with urllib.request.urlopen(request) as reply:
                return reply.status
        except urllib.error.HTTPError as error:
            return error.code
        except urllib.error.URLError:
            return None

    assert wait_until(lambda: metrics_status("leaked:old"), "the HTTP port") == 401
    assert metrics_status("app:second") != 401
    pair.start(*pair.names("dr", "etcd"))
    wait_until(lambda: pair.run("dr", "recover", expect=None).returncode == 0, "the recovery")
    pair.run("dr", "promote", "--yes", "--force")
    wait_until(lambda: admits(pair, "dr", ("app", "second")) == {True}, "the last password")
    assert admits(pair, "dr", ("app", "first")) == admits(pair, "dr", ("leaked", "old")) == {False}


def test_differences_between_the_sites_are_reported_until_they_are_mended(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    for cluster in ("primary", "dr"):
        change(pair, cluster, "add", "both", cluster, "--access", "admin", "--file")
    change(pair, "primary", "add", "app", "first", "--access", "read-write", "--file")
    for cluster in ("primary", "dr"):
        wait_until(lambda: "dr lacks these users of the primary's file: app"
                   in advice_on_users(pair, cluster), "the warning")
        wait_until(lambda: "separately: both" in advice_on_users(pair, cluster), "the note")
    assert admits(pair, "dr", ("both", "dr")) == {True}
    assert "dr lacks" in pair.run("primary", "switchover", "--to", "dr").stderr
    pair.run("dr", "switchover", "--to", "primary")

    pair.link("--cut")
    assert "dr has not confirmed" in pair.run("primary", "user", "set", "app").stderr
    wait_until(lambda: "dr has not confirmed" in advice_on_users(pair, "primary"), "the warning")
    pair.link("--heal")
    pair.run("primary", "user", "set", "both")
    wait_until(lambda: advice_on_users(pair, "primary") == "", "no difference")
    for login in (("app", "first"), ("both", "primary")):
        wait_until(lambda: admits(pair, "dr", login) == {True}, "the primary's users")


def test_rival_changes_in_a_cut_are_merged_cautiously_and_reported(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    change(pair, "primary", "add", "app", "leaked", "--access", "read-write", "--local")
    pair.link("--cut")
    pair.run("dr", "user", "set", "app", "--access", "read-only")
    change(pair, "primary", "set", "app", "new", "--access", "admin")
    pair.link("--heal")
    for cluster in ("primary", "dr"):
        wait_until(lambda: "disagree on its access" in advice_on_users(pair, cluster), "a warning")
        wait_until(lambda: admits(pair, cluster, ("app", "new")) == {True}, "the new password")
    with pytest.raises(ReplyError, match="NOPERM"):
        pair.client("primary", auth=("app", "new")).call("SET", "key", "value")
    pair.run("primary", "user", "set", "app")
    for cluster in ("primary", "dr"):
        wait_until(lambda: advice_on_users(pair, cluster) == "", "no warning")


def test_a_standby_whose_last_user_was_removed_stays_shut_after_a_restart(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    change(pair, "primary", "add", "local", "first", "--access", "admin", "--file")
    change(pair, "primary", "add", "app", "second", "--access", "admin")
    pair.run("primary", "user", "remove", "app")
    pair.kill("dr-0")
    pair.start("dr-0")
    node = pair.process("dr-0")
    wait_until(lambda: None not in admits(pair, "dr", ("app", "second")), "the client port")
    with Connection(node["client"]) as connection, pytest.raises(ReplyError, match="NOAUTH"):
        connection.call("DBSIZE")
    with pytest.raises(urllib.error.HTTPError, match="401"):
        urllib.request.urlopen(f"http://{node['http']}/metrics")


def test_a_new_pair_has_one_admin_who_logs_in_after_a_disaster(init_site):
    shape = ("--nodes", 3, "--logs", 1, "--code", "3x", "--secure")
    dr = init_site("dr", "--role", "standby", *shape)
    east = init_site("east", "--role", "primary", *shape, "--peer", dr.config)
    tls = ssl.create_default_context(cafile=east.tls_dir / "ca.crt")
    tls.load_verify_locations(dr.tls_dir / "ca.crt")
    login = admin_login(east)
    assert stat.S_IMODE((east.tls_dir / "admin.password").stat().st_mode) == 0o600
    for site in (dr, east):
        site.start_all()
    wait_until(lambda: east.client(tls=tls, auth=login).call("SET", "key", "value"), "a write")
    east.wait_mirrored("dr")
    # Once the primary names this user, it has compared the two files.
    give_password(east, "add", "extra", "secret", "--access", "read-only", "--file")

    def problems():
        return [one["problem"] for one in east.status()["advice"] if one["topic"] == "users"]

    assert wait_until(problems, "the comparison") == [
        "dr lacks these users of the primary's file: extra."]

    for name in list(east.running):
        east.kill(name)
    dr.run("promote", "--yes", "--force")
    assert dr.client(tls=tls, auth=login).call("GET", "key") == b"value"


@pytest.mark.parametrize("kept", [None, "not its password\n"])
def test_init_makes_a_new_password_if_the_peers_is_not_at_hand(init_site, kept):
    dr = init_site("dr", "--role", "standby", "--secure")
    (dr.tls_dir / "admin.password").unlink()
    if kept:
        (dr.tls_dir / "admin.password").write_text(kept)
    east = init_site("east", "--role", "primary", "--secure", "--peer", dr.config)
    assert admin_login(east)[1] not in ("", "not its password")
    hashes = [tomllib.loads(site.config.read_text())["users"][0]["password_hash"]
              for site in (dr, east)]
    assert hashes[0] != hashes[1]
