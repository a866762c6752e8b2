"""Seeded stories in which both sides of an import fail over, while clients write to the source.

Whenever the import ends, the operator runs it again, as its errors tell. The last cutover meets a
primary that has just been replaced. It must leave Harbor the same as the real primaries, and those
closed.
"""

import contextlib
import random
import signal
import threading

import pytest

from harness import ClusterClient, ReplyError, harbor, wait_until
from harness.failovers import Sharded, Watched
from harness.imports import OPERATORS_WORD
from harness.sources import assert_same, call, contents_of, contents_of_harbor


def random_write(rng, prefix):
    n = rng.randrange(60)
    string, table, stream = (f"{prefix}:{kind}:{n}" for kind in "shx")
    return rng.choice([
        ("SET", string, rng.random()), ("SET", string, n, "EX", 9000),
        ("HSET", table, rng.randrange(5), rng.random()), ("XADD", stream, "*", "n", n),
        ("DEL", rng.choice([string, table, stream])), ("DEL", string),
        ("SET", f"brief:{n}", n, "PX", rng.randrange(1, 50))])


class Story:
    def __init__(self, pair, servers, source, seed):
        self.pair, self.servers, self.source = pair, servers, source
        self.rng = random.Random(seed)
        self.site, self.standby = "primary", "dr"
        self.log = pair.dir / "import.log"
        self.options = ["--follow", "--pause", "60s", *OPERATORS_WORD]
        self.running = None
        self.marks = 0

    def primaries(self):
        return [self.source.leader, *self.source.others]

    def write(self, *more):
        with contextlib.closing(ClusterClient(self.primaries())) as client:
            client.pipeline([*(random_write(self.rng, "story") for _ in range(150)), *more])

    @contextlib.contextmanager
    def busy_clients(self):
        rng, stop = random.Random(self.rng.random()), threading.Event()

        def write():
            while not stop.wait(0.005):
                with contextlib.suppress(ReplyError, OSError):
                    with contextlib.closing(ClusterClient(self.primaries())) as client:
                        client.call(*random_write(rng, "busy"))

        thread = threading.Thread(target=write)
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()

    def catch_up(self):
        """Writes, and sees to it that an import runs until those writes have arrived."""
        self.marks += 1
        self.write(("SET", "mark", self.marks))
        client = self.pair.client(self.site)

        def has_arrived():
            if not self.running or self.running.poll() is not None:
                said = self.log.read_text() if self.running else ""
                print(said)
                assert not self.running or self.running.returncode != 0
                assert "cannot be imported" not in said
                self.log.write_text("")
                self.running = harbor.launch(self.log, "import", "-c", self.pair.config(self.site),
                                             "--from", f"redis://{self.source.leader}",
                                             *self.options)
            with contextlib.suppress(ReplyError):
                return ("Following" in self.log.read_text().rpartition("Scanning again")[2]
                        and client.call("GET", "mark") == b"%d" % self.marks)

        wait_until(has_arrived, "the import to catch up")

    def kill_import(self):
        self.running.kill()
        self.running.wait()

    def fail_source_over(self, meanwhile=lambda: None):
        source = self.source
        source.prepare()
        with self.servers.stalled(source.leader):
            meanwhile()
            source.promote()
            source.leader, source.replica = source.replica, source.leader
            self.write()

    def fail_source_over_in_a_run(self):
        self.fail_source_over()
        self.source.prepare()

    def fail_source_over_between_runs(self):
        self.fail_source_over(self.kill_import)
        self.source.prepare()

    def switch_harbor_over(self):
        self.pair.run(self.site, "switchover", "--to", self.standby)
        self.site, self.standby = self.standby, self.site

    def promote_a_standby_that_lags(self):
        self.pair.wait_mirrored(self.site, self.standby)
        self.pair.run(self.site, "peer", "pause", self.standby)
        self.catch_up()
        self.pair.run(self.standby, "promote", "--force", "--yes")
        self.pair.run(self.site, "rejoin", "--from", self.standby,
                      "--export", self.pair.dir / "lost.jsonl")
        self.pair.run(self.site, "peer", "resume", self.standby)
        self.site, self.standby = self.standby, self.site
        # The keys that have gone back to older values look like a client's work.
        self.options.append("--replace")


@pytest.mark.parametrize("kind, seed", [(Watched, 1), (Sharded, 2)], ids=["sentinel", "cluster"])
def test_a_cutover_after_failovers_on_both_sides_is_exact(start_pair, servers, kind, seed):
    pair = start_pair(primary=3, dr=14, logs=2, link_rtt_ms=2)
    story = Story(pair, servers, kind(servers), seed)
    faults = [story.kill_import, story.fail_source_over_in_a_run, story.switch_harbor_over,
              story.fail_source_over_between_runs, story.promote_a_standby_that_lags]
    story.rng.shuffle(faults)
    try:
        with story.busy_clients():
            for fault in faults:
                story.catch_up()
                print(fault.__name__)
                fault()
            story.catch_up()
            story.fail_source_over(lambda: story.running.send_signal(signal.SIGUSR1))
            assert story.running.wait(120) == 0, story.log.read_text()
    finally:
        story.kill_import()

    wait_until(lambda: not any(call(node, "KEYS", "brief:*") for node in story.primaries()))
    client = pair.client(story.site)
    wait_until(lambda: not any(client.pipeline([("EXISTS", f"brief:{n}") for n in range(60)])))
    assert_same(contents_of_harbor(client), contents_of(*story.primaries()))
    for key in "abc":
        with pytest.raises(ReplyError, match="NOREPLICAS"):
            ClusterClient(story.primaries()).call("SET", key, "late")
