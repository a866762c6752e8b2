"""`harbor etcd` among variables and files that Harbor and etcd would read differently."""

import json
import socket
from codecs import BOM_UTF8
from pathlib import Path

import pytest

from harness import wait_until
from harness.etcd_member import Member, start_all


@pytest.fixture
def site(init_site):
    return init_site("alone", "--role", "primary", "--nodes", 3)


@pytest.fixture
def member(site):
    return Member(site, *site.processes("etcd"))


def save_as_on_windows(path):
    path.write_bytes(BOM_UTF8 + path.read_bytes().replace(b"\n", b"\r\n"))


def test_etcd_gets_no_proxy_and_no_flags_from_the_environment(site, member, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as proxy, monkeypatch.context() as patch:
        address = f"http://127.0.0.1:{proxy.getsockname()[1]}"
        removed = {"HTTPS_PROXY": address, "https_proxy": address, "ETCD_NAME": "default"}
        for name, value in removed.items():
            patch.setenv(name, value)
        member.start()
    wait_until(member.get, "an answer")
    (process,) = site.running.values()
    variables = Path(f"/proc/{process.pid}/environ").read_text().split("\0")
    assert not {variable.split("=")[0] for variable in variables} & set(removed)
    assert member.said("ETCD_NAME is ignored")


def test_an_authority_may_have_a_byte_order_mark(site, member):
    save_as_on_windows(site.tls_dir / "ca.crt")
    start_all([member])
    member.put(b"value")
    assert member.get() == [b"value"]


@pytest.mark.parametrize("suffix", ["crt", "key"])
def test_a_members_file_with_a_byte_order_mark_is_named(site, suffix):
    name = site.processes("etcd")[0]["name"]
    save_as_on_windows(site.tls_dir / "members" / f"{name}.{suffix}")
    for verb in (["config", "check"], ["etcd", name]):
        assert f"{name}.{suffix} has a byte-order mark" in site.run(*verb, expect=2).stderr


def test_each_start_of_a_member_shows_in_its_client_url(member):
    urls = set()
    for _ in range(2):
        start_all([member])
        (listed,) = json.loads(member.fetch("/v3/cluster/member/list", b"{}"))["members"]
        urls.update(listed["clientURLs"])
        member.kill()
    assert len(urls) == 2


def test_the_own_authority_is_no_peers_however_it_was_saved(site):
    copy = site.dir / "peer.crt"
    copy.write_bytes((site.tls_dir / "ca.crt").read_bytes())
    save_as_on_windows(copy)
    assert "own authority" in site.run("certs", "trust", "west", copy, expect=2).stderr
