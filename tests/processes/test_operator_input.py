"""What an operator types or edits: numbers, the cluster's file, and names that the docs give."""

import json
import pathlib
import re

import pytest

from harness import harbor
from test_cli import verbs

DOCS = pathlib.Path(__file__).parents[2] / "docs"


def test_every_numeric_flag_refuses_what_is_no_number_or_negative(tmp_path):
    flags = [(*verb, flag) for verb in verbs()
             for flag in re.findall(r"(--[a-z-]+) (?:U?INT|FLOAT)", harbor(*verb, "--help").stdout)]
    assert {("bench", "--rate"), ("link", "--mbit"), ("bench", "--threads")} <= set(flags)
    for *verb, flag in flags:
        for value in ("nan", "-NaN", "inf", "1e999", "-1", "1" + "0" * 30):
            error = harbor(*verb, f"{flag}={value}", expect=2, cwd=tmp_path).stderr
            assert flag in error and value in error, (verb, flag, value, error)


DEEP = ".".join(["a"] * 200_000)


@pytest.mark.parametrize("line", [
    DEEP + " = 1", f"[{DEEP}]", f"[[{DEEP}]]", f"x = {{{DEEP} = 1}}",
    " . ".join(['"=,#"', "'\\'"] * 100_000) + " = 1", f'x = ["""\\""""", {{{DEEP} = 1}}]',
], ids=["key", "table", "array", "inline", "quoted", "after a string"])
def test_a_key_of_many_dotted_parts_is_refused_with_its_line(tmp_path, line):
    (tmp_path / "a.toml").write_text(f"# It's fine: {'.' * 99}\ny = '{'.' * 99}'\n{line}\n")
    error = harbor("config", "check", "-c", tmp_path / "a.toml", expect=2).stderr
    assert "a.toml:3: a key has more than 16 dotted parts" in error


def test_added_nodes_follow_the_clusters_own_ports(init_site):
    site = init_site("east", "--role", "primary")
    site.run("nodes", "add", "--nodes", 2)
    ports = [int(node["client"].rpartition(":")[2]) for node in site.processes("node")]
    assert ports == [site.ports.base + 10 + 3 * i for i in range(8)]


def test_only_an_evicted_node_is_removed_from_the_file(init_site):
    site = init_site("east", "--role", "primary").start_all()
    before = site.config.read_text() + "# Ask the night shift first.\n"
    site.config.write_text(before)
    site.kill("east-1")
    assert "evict" in site.run("nodes", "remove", "east-1", expect=1).stderr
    site.run("nodes", "evict", "east-1")
    site.run("nodes", "remove", "east-1", "east-2", expect=1)
    site.run("nodes", "remove", "east-1", "nobody", expect=2)
    assert site.config.read_text() == before

    site.run("nodes", "remove", "east-1")
    names = [node["name"] for node in site.processes("node")]
    assert names == [f"east-{i}" for i in (0, 2, 3, 4, 5)]
    assert site.config.read_text().endswith("# Ask the night shift first.\n")
    site.wait_serving()


def test_effects_are_named_as_the_docs_say(init_site):
    site = init_site("east", "--role", "primary", "--logs", 1).start_all()
    client = site.client()
    fields = [word for i in range(2000) for word in (i, i)]
    for command in [("SET", "s", 1), ("DEL", "s"), ("HSET", "h", *fields), ("HDEL", "h", 0),
                    ("DEL", "h"), ("SET", "long", "x" * 100_000), ("APPEND", "long", "y"),
                    ("EXPIRE", "long", 1000)]:
        client.call(*command)
    printed = map(json.loads, site.run("log", "read", "--log", 0).stdout.splitlines())
    names = {(effect["op"], words[0].decode())
             for line, entry in zip(printed, client.call("HARBOR.LOG", 0, 1, 10_000))
             for effect, words in zip(line["effects"], entry[2])}
    section = (DOCS / "reference/cli.md").read_text().partition("## Reading a log")[2]
    assert names == set(re.findall(r"^\| `(\w+)` \|.*\| `(\w+)` \|$", section, re.MULTILINE))


def test_accept_loss_says_that_a_log_does_not_exist(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    assert "there is no log 7" in site.run("accept-loss", "--log", 7, expect=2).stderr
