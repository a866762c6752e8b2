"""Past the tolerance, a log waits and says why, until the operator accepts the loss."""

import shutil
import time
from pathlib import Path

from harness import wait_until


def problems(pair, cluster):
    status = pair.status(cluster)
    return [log["problem"] or "" for log in status["logs"] + status["streams"]]


def restore_backup_after_more_writes(pair, cluster):
    """Yields the keys that the backup has, and those that it lacks."""
    client = pair.client("primary")
    old = {f"old{i}": b"paid" for i in range(20)}
    new = {f"new{i}": b"paid" for i in range(20)}
    names = pair.names(cluster)
    folders = [Path(pair.process(name)["data_dir"]) for name in names]
    client.pipeline([("SET", *item) for item in old.items()])
    pair.wait_mirrored()
    pair.pause(*names)
    for folder in folders:
        shutil.copytree(folder, f"{folder}.backup")
    pair.resume(*names)
    for item in new.items():
        wait_until(lambda: client.call("SET", *item) == "OK")
    pair.wait_mirrored()
    time.sleep(1)
    pair.kill(*names)
    for folder in folders:
        shutil.rmtree(folder)
        shutil.move(f"{folder}.backup", folder)
    pair.start(*names)
    wait_until(lambda: "accept-loss" in "".join(problems(pair, cluster)), "the loss to be named")
    return old, new


def accept_all_losses(pair, cluster, *options):
    def served():
        pair.run(cluster, "accept-loss", "--yes", *options)
        return all(log["last"] is not None for log in pair.status(cluster)["logs"])

    wait_until(served)


def test_a_primary_serves_what_is_left_only_once_the_loss_is_accepted(start_pair):
    pair = start_pair(logs=1)
    old, new = restore_backup_after_more_writes(pair, "primary")
    assert "--yes" in pair.run("primary", "accept-loss", expect=2).stderr
    assert pair.status("primary")["logs"][0]["last"] is None

    accept_all_losses(pair, "primary", "--force")
    pair.assert_holds("primary", old | dict.fromkeys(new))
    assert pair.client("primary").call("SET", "after", "1") == "OK"


def test_following_the_advice_of_a_damaged_primary_keeps_what_its_standby_holds(start_pair):
    pair = start_pair(logs=2)
    old, new = restore_backup_after_more_writes(pair, "primary")
    first = pair.status("primary")["advice"][0]
    assert first["topic"] == "other-copy" and "at dr" in first["action"]
    assert "harbor promote" in pair.run("primary", "accept-loss", expect=2).stdout
    for options in [], ["--empty"]:
        assert "--force" in pair.run("primary", "accept-loss", "--yes", *options, expect=1).stderr
    assert "accept-loss" in "".join(problems(pair, "primary"))

    pair.run("dr", "promote", "--dry-run")
    pair.run("dr", "promote", "--yes")
    pair.assert_holds("dr", old | new)

    def rejoined():
        pair.run("primary", "accept-loss", "--yes", expect=None)
        return pair.run("primary", "rejoin", "--from", "dr", "--export", pair.dir / "dropped.jsonl",
                        expect=None).returncode == 0

    wait_until(rejoined, "the damaged site to rejoin")
    pair.wait_mirrored("dr", "primary")
    pair.assert_holds("primary", old | new)


def test_a_primary_that_is_put_back_is_stopped_by_a_peer_that_was_added_later(start_pair):
    pair = start_pair(logs=1)
    pair.client("primary").call("SET", "old", "paid")
    pair.wait_mirrored()
    pair.run("primary", "peer", "remove", "dr")
    names = pair.names("primary", kind=None)
    folders = [Path(pair.process(name)["data_dir"]) for name in names]
    pair.kill(*names)
    for folder in folders:
        shutil.copytree(folder, f"{folder}.backup")
    pair.start(*names)
    wait_until(lambda: pair.status("primary").get("logs", [{}])[0].get("open"), "the log")
    pair.run("primary", "peer", "add", "dr", "--peer-config", pair.config("dr"))
    wait_until(lambda: pair.client("primary").call("SET", "new", "paid") == "OK")
    pair.wait_mirrored()

    pair.kill(*names)
    for folder in folders:
        shutil.rmtree(folder)
        shutil.move(f"{folder}.backup", folder)
        (folder / "member/seal").unlink(missing_ok=True)  # As if the whole disk went back.
    pair.start(*names)
    wait_until(lambda: "cluster dr knows of others" in str(pair.status("primary")), "the doubt")


def test_one_run_gives_up_a_stream_and_what_its_logs_had_there(start_pair):
    pair = start_pair(logs=4)
    values = {f"key{i}": b"paid" for i in range(100)}
    for _ in range(3):
        pair.client("primary").pipeline([("SET", *item) for item in values.items()])
        time.sleep(1)
    pair.run("primary", "checkpoint")
    names = pair.names("primary")
    folders = [Path(pair.process(name)["data_dir"]) / "blocks" for name in names]
    pair.kill(*names)
    for folder in folders:
        for path in [*folder.glob("2000?/*"), *folder.glob("journal*"), *folder.glob("journal/*")]:
            if path.is_file():
                path.unlink()
    pair.start(*names)

    def all_are_named():
        return pair.run("primary", "accept-loss", expect=None).stdout.count("Log ") == 6

    wait_until(all_are_named, "two streams and their four logs to be listed")
    done = pair.run("primary", "accept-loss", "--empty", "--yes", "--force")
    assert done.stdout.count("goes on") == 6
    pair.assert_holds("primary", values)


def test_a_standby_is_shipped_again_what_it_gave_up(start_pair):
    pair = start_pair(logs=1)
    old, new = restore_backup_after_more_writes(pair, "dr")
    accept_all_losses(pair, "dr")
    pair.client("primary").call("SET", "after", "1")
    pair.wait_mirrored()
    pair.assert_holds("dr", old | new)


def test_a_log_with_no_blocks_left_can_only_be_emptied(start_pair):
    pair = start_pair(logs=1)
    pair.client("primary").call("SET", "k", "v")
    names = pair.names("dr")
    pair.kill(*names)
    pair.wipe(*names)
    pair.start(*names)
    wait_until(lambda: "accept-loss" in "".join(problems(pair, "dr")), "the loss to be named")
    assert "--empty" in pair.run("dr", "accept-loss", "--yes", expect=1).stderr

    def emptied():
        pair.run("dr", "accept-loss", "--empty", "--yes")
        return pair.status("dr")["logs"][0]["last"] is not None

    wait_until(emptied)
    pair.client("primary").call("SET", "after", "1")
    pair.wait_mirrored()
    pair.assert_holds("dr", {"k": b"v", "after": b"1"})
