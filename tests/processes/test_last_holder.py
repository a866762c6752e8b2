"""A log's last holder takes a real etcd's word that it is the owner, unless that has restarted."""

import pytest

from harness import ReplyError, wait_until
from harness.etcd_member import Member
from harness.rollback import answer_to


def test_the_last_of_four_holders_reads_until_etcd_restarts(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 4, "--logs", 1).start_all()
    site.wait_all_up()
    answer_to(site, "SET", "key", "value")
    client = site.client()
    assert client.call("GET", "key") == b"value"
    owner = site.status()["logs"][0]["owner"]
    for node in site.processes("node"):
        if node["name"] != owner:
            site.kill(node["name"])
    assert client.call("GET", "key") == b"value"

    etcd = Member(site, *site.processes("etcd"))
    etcd.kill()
    etcd.start()
    wait_until(etcd.get, "etcd")
    with pytest.raises(ReplyError, match="etcd has restarted"):
        client.call("GET", "key")
