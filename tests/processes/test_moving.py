"""Runs the commands of docs/operating/moving.md: two sources move in, and out again."""

import re
import shlex
import subprocess

from harness import HARBOR, ROOT, ClusterClient
from harness.sources import assert_same, call, contents_of, fill


def test_the_page_works_as_written(start_pair, servers, tmp_path):
    pair = start_pair(dr=14, link_rtt_ms=2)
    (tmp_path / "site").symlink_to(pair.dir)
    (tmp_path / "pw").write_text("secret\n")
    archive, payments = servers.start("redis"), servers.start_cluster()
    call(archive, "DEBUG", "POPULATE", 100)
    fill(ClusterClient(payments))
    expected = [a | b for a, b in zip(contents_of(archive), contents_of(*payments[:3]))]
    for node in payments:
        call(node, "ACL", "SETUSER", "mover", "on", ">secret", "~*", "&*", "+@all")

    page = (ROOT / "docs/operating/moving.md").read_text()
    commands = "".join(re.findall(r"```sh\n(.*?)```", page, re.S))
    commands = commands.replace("archive:6379", archive).replace("payments:6379", payments[3])
    for program, *words in map(shlex.split, commands.splitlines()):
        subprocess.run([HARBOR if program == "harbor" else program, *words], cwd=tmp_path,
                       check=True, timeout=300)
        pair.wait_mirrored()
    assert_same(contents_of(servers.start("valkey", "--dir", tmp_path)), expected)
