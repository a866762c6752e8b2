"""A cluster that `harbor import` is run into. The fixture `target` makes one."""

import re

from harness.command import harbor
from harness.sources import assert_same, call, contents_of, contents_of_harbor
from harness.waiting import wait_until

# What an import sends as it closes its source, and as it begins a pass.
CLOSING = b"\r\n1000000\r\n"
NEW_SCAN = b"$4\r\nSCAN\r\n$1\r\n0"
CUTOVER = ["--cutover", "--pause", "60s"]
# Most sources of the tests have no Sentinel, and no file of settings.
OPERATORS_WORD = ["--no-sentinel", "--will-stop-source"]
SMALL_SITE = ["--role", "primary", "--nodes", 4, "--domain-per-node", "--logs", 4]


class Target:
    def __init__(self, site):
        self.site = site
        self.client = site.client()
        self.log = site.dir / "import.log"
        self.running = None
        self.word = OPERATORS_WORD

    def run(self, source, *options, expect=0):
        url = source if "://" in source else f"redis://{source}"
        done = self.site.run("import", "--from", url, *options, *self.word, expect=expect)
        return done.stdout + done.stderr

    def launch(self, source, *options):
        self.log.write_text("")
        self.running = harbor.launch(self.log, "import", "-c", self.site.config,
                                     "--from", f"redis://{source}", *options, *self.word)

    def wait_for(self, text, times=1):
        def said():
            assert self.running.poll() is None, self.log.read_text()
            return self.log.read_text().count(text) >= times

        wait_until(said, text)

    def end(self, how, expect=0):
        self.running.send_signal(how)
        assert self.running.wait(120) == expect, self.log.read_text()
        return self.log.read_text()

    def assert_same_as(self, *primaries):
        assert_same(contents_of_harbor(self.site.client()), contents_of(*primaries))


def is_closed(server):
    return call(server, "CONFIG", "GET", "min-replicas-to-write")[1] != b"0"


def follow(target, source):
    target.launch(source, "--follow", "--pause", "60s")
    target.wait_for("Following")


def named_keys(output):
    return sorted(re.findall(r'^key "(.*?)"', output, re.MULTILINE))
