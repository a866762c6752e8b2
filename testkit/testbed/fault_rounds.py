"""Runs rounds of faults, each on a new testbed under load, and audits what the clients saw."""

import argparse
import random
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from time import sleep

from ..launcher.shell import run as run_program
from ..launcher.shell import wait_for
from ..launcher.slowing import capped, stuttering
from .audited_run import WAITING, AuditedRun
from .pair import Site
from .testbed import Testbed

# Tables and rebuilds become frequent.
SETTINGS = ["storage.flush_size=4MiB", "repair.delay=15s"]
LEVEL0_THREADS = 2  # The pool in which level 0 merges.
BLACKOUTS = 10
REFILL_RATE = 8000  # Soon takes the positions of the writes that a promotion dropped.
CUT_OFF = "cut-off.jsonl"  # What `promote --consistent` exports.


def others(site: Site, hosts: list[str]) -> list[str]:
    return [host for host in site.hosts if host not in hosts]


def owner_and_others(run: AuditedRun, site: Site, count: int) -> list[str]:
    owner = run.owner(site)
    return [owner, *random.sample(others(site, [owner]), count - 1)]


def tolerance(run: AuditedRun, site: Site) -> int:
    return int(run.status(site)["code"]["m"])


def outage(run: AuditedRun, fault: Callable[[list[str]], None], hosts: list[str],
           seconds: float = 3) -> None:
    fault(hosts)
    sleep(seconds)
    run.start(hosts)
    sleep(3)


def cut_link(run: AuditedRun) -> None:
    run.partition(run.primary.hosts, run.dr.hosts)
    for _ in range(2):
        sleep(5)
        run.operate(run.primary, "checkpoint")


def processes(run: AuditedRun) -> None:
    for site in (run.primary, run.dr):
        for count in (1, tolerance(run, site)):
            for fault in (run.kill, run.lose_power, run.stop):
                outage(run, fault, owner_and_others(run, site, count))
        for seconds in (0.2, 1, 5):
            run.pause([run.owner(site)], seconds)
            sleep(2)
        # A returning node inherits logs after a second, so these hit heirs as they prepare.
        for seconds in (1.2, 1.5, 1.8):
            heir = [run.owner(site)]
            run.stop(heir)
            run.start(heir)
            sleep(seconds)
            outage(run, run.lose_power, heir, 1)


def partitions(run: AuditedRun) -> None:
    for site in (run.primary, run.dr):
        for count in (1, tolerance(run, site)):
            for direction in ("both", "out", "in"):
                few = owner_and_others(run, site, count)
                sides = (others(site, few), few) if direction == "in" else (few, others(site, few))
                run.partition(*sides, one_way=direction != "both")
                sleep(5)
                run.heal()
                sleep(4)
    for sender, receiver in ((run.primary, run.dr), (run.dr, run.primary)):
        run.partition(sender.hosts, receiver.hosts, one_way=True)
        sleep(6)
    cut_link(run)
    for site in (run.primary, run.dr):
        outage(run, run.lose_power, [run.owner(site)])
    run.heal()


def lost_disks(run: AuditedRun) -> None:
    run.operate(run.primary, "bench", *run.primary.login, "--workload=blobs", "--hot-percent=0",
                "--value-bytes=16384", "--rate=3000", "--seconds=20", "--drain-seconds=120",
                "--record", run.out / "fill.rec")
    for site in (run.dr, run.primary):
        for evict in (False, True):
            # etcd has three members, and may lose one.
            etcd_host, *spared = random.sample(run.etcd_hosts(site), 3)
            candidates = others(site, [etcd_host, *spared])
            lost = [etcd_host, *random.sample(candidates, tolerance(run, site) - 1)]
            run.wipe(lost)
            sleep(3)
            if evict:
                run.evict(site, lost)
            else:
                run.start(lost)
            sleep(1)
            run.note(f"stripes: {run.status(site)['stripes']}")
            owners = set(run.owners(site)) - {*lost, *spared}
            outage(run, run.lose_power, sorted(owners)[:1], 1)
            if evict:
                run.start(lost)
            run.pair.await_current()
            run.await_whole(site)
            run.operate(site, "scrub")
    for site in (run.dr, run.primary):
        run.operate(site, "bench", *site.login, "--check", run.out / "fill.rec")


def whole_sites(run: AuditedRun) -> None:
    for hosts in (run.dr.hosts, run.primary.hosts, run.dr.hosts + run.primary.hosts):
        outage(run, run.lose_power, hosts)
        run.pair.await_current()
        sleep(3)
    outage(run, run.lose_power, owner_and_others(run, run.dr, 5), 8)
    for site in (run.dr, run.primary):
        run.pair.await_current()
        hosts = run.etcd_hosts(site)
        outage(run, run.lose_power, hosts[:2], 5)
        run.pair.await_current()
        run.kill(hosts)
        for host in hosts:
            [member] = site.names_on(host, "etcd")
            run_program(*run.testbed.on(host, "rm", "-r", run.testbed.data / member))
        run.start(hosts)
        sleep(8)
        run.operate(site, "recover")
        run.pair.await_current()
        sleep(3)


def slow_disks(run: AuditedRun) -> None:
    for turn in range(12):
        site = (run.dr, run.primary)[turn % 2]
        # An owner holds blocks of its own logs, so one of the slow disks is sure to be in use.
        owner, slow_owner = random.sample(sorted(set(run.owners(site))), 2)
        slow = [slow_owner, random.choice(others(site, [owner, slow_owner]))]
        run.cap(slow, random.choice([20, 50, 100]), 1)
        # The owner goes during the early moves, as a mark is made, or well after it.
        sleep((0.5, 2, 6)[turn // 2 % 3])
        run.lose_power([owner])
        sleep(2)
        run.start([owner])
        sleep(2)
        run.cap(slow, 0, 0)
        # An owner goes just after its early moves, with a holder still to take the stripe it left.
        owner = run.owner(site)
        stalled = random.sample(others(site, [owner]), 2)
        run.send(stalled, signal.SIGSTOP)
        sleep(0.05)
        run.lose_power([owner])
        run.send(stalled, signal.SIGCONT)
        sleep(1)
        run.start([owner])
        sleep(3)
    # No slow disk holds a watermark still, which `no-early-trim` needs. A cut link does.
    slow = owner_and_others(run, run.primary, 2)
    run.cap(slow, 100, 1)
    cut_link(run)
    # A scan outlasts the time between two of the faults above, so these stay until one ends.
    run.await_scan()
    run.heal()
    run.cap(slow, 0, 0)


def slow_machines(run: AuditedRun) -> None:
    network = run.testbed.network
    for site in (run.dr, run.primary):
        for turns, path_ms in ((stuttering, 0), (lambda host: capped(0.5), 0), (None, 60)):
            slow = owner_and_others(run, site, 2)
            link_ms = random.choice([10, 40, 80, 200])
            run.note(f"slow {slow}, with {path_ms} ms more on their paths; a link of {link_ms} ms")
            network.delay_link(link_ms)
            for host in slow:
                network.slow_path(host, path_ms)
            with network.slowed(slow if turns else [], turns or stuttering):
                sleep(6)
                outage(run, run.lose_power, [random.choice(others(site, slow))], 1)
            for host in slow:
                network.slow_path(host, 0)
            sleep(2)
    network.delay_link(40)


def rocksdb_threads(run: AuditedRun, host: str) -> int:
    """Threads that share a compaction bear the name of the pool's thread that made them."""
    listing = run_program("ps", "-Lo", "comm=", *run.testbed.network.processes(host))
    return listing.split().count("rocksdb:high")


def busy_log(run: AuditedRun) -> None:
    sleep(10)
    for fault in (run.kill, run.lose_power, run.stop, run.kill):
        for site in (run.primary, run.dr):
            owner = run.owner(site)
            wait_for(lambda: rocksdb_threads(run, owner) > LEVEL0_THREADS,
                     "a shared compaction", poll_seconds=0.01)
            outage(run, fault, [owner], 1)
    # A scan reads the whole log, which takes longer than the time between two faults.
    run.end_client("load")
    run.await_scan()


def switchover(run: AuditedRun) -> None:
    outage(run, run.lose_power, [run.owner(run.dr)])
    run.pair.await_current()
    run.operate(run.primary, "switchover", "--to", "dr")
    sleep(3)
    outage(run, run.lose_power, run.dr.hosts)
    run.pair.await_current()
    sleep(3)


def four_dr_hosts(run: AuditedRun) -> list[str]:
    """One of them has an etcd member."""
    etcd_hosts = run.etcd_hosts(run.dr)
    return [etcd_hosts[0], *random.sample(others(run.dr, etcd_hosts), 3)]


def promote_and_rejoin(run: AuditedRun, *promote_options: object) -> None:
    """The primary is down. It comes back cut off, and takes writes for a while."""
    run.operate(run.dr, "promote", "--yes", *promote_options)
    run.end_client("load")
    if not promote_options:
        run.check_load(run.dr)
    run.partition(run.primary.hosts, run.dr.hosts)
    run.start(run.primary.hosts)
    sleep(10)
    run.heal()
    run.operate(run.primary, "rejoin", "--from", "dr", "--export", run.export)


def disaster(run: AuditedRun, *promote_options: object) -> None:
    sleep(10)
    # Some logs stop shipping before the rest, which ship until the primary goes.
    run.partition(run.primary.hosts[:2], run.dr.hosts)
    sleep(15)  # A busy recorder needs this long to observe `never-waits`.
    run.lose_power(run.primary.hosts)
    lost = four_dr_hosts(run)
    run.wipe(lost)
    promote_and_rejoin(run, *promote_options)
    run.start(lost)
    sleep(5)


def consistent_disaster(run: AuditedRun) -> None:
    disaster(run, "--consistent", "--export", run.out / CUT_OFF)


def take_over(run: AuditedRun, old: Site, new: Site, cut_seconds: float, export: Path) -> None:
    """The old primary runs throughout, so its clients keep their connections."""
    if cut_seconds:
        run.partition(old.hosts, new.hosts)
        sleep(cut_seconds)
    run.operate(new, "promote", "--yes", *([] if cut_seconds else ["--force"]))
    run.end_client("load")
    run.check_load(new)
    run.load_record = export.with_suffix(".rec")
    run.start_load(new, REFILL_RATE, ["--workload=payments", f"--peer={old.name}"])
    run.heal()
    sleep(5)
    run.operate(old, "rejoin", "--from", new.name, "--export", export)
    run.pair.await_current()


def promote_back(run: AuditedRun) -> None:
    run.spawn("waiters", run.waiters("wait"))
    sleep(5)
    old, new = run.primary, run.dr
    take_over(run, old, new, 15, run.export)
    run.end_client("record")  # It knows one forced promotion. Its read-back comes after them all.
    for turn, cut_seconds in enumerate((0, 5, 5, 0)):
        old, new = new, old
        outage(run, run.lose_power, [run.owner(old)], 1)
        sleep(5)
        run.pair.await_current()
        take_over(run, old, new, cut_seconds, run.out / f"export-{turn}.jsonl")
    run.end_client("waiters")
    run.pair.await_current()
    run.note(run_program(*run.waiters("check")))


def black_out(run: AuditedRun, off: list[str], also: list[str]) -> list[str]:
    """DR loses power, and then the hosts in `also`. All of DR but `off` starts again. Returns the
    hosts that its logs then wait for."""
    run.pair.await_current()
    sleep(3)
    # A stripe is torn at the hosts that go first, and those come back.
    back = random.sample(others(run.dr, off), len(run.dr.hosts) - len(off))
    run.lose_power(back + off + also)
    run.start(back)
    return run.awaited_hosts(run.dr)


def black_out_four(run: AuditedRun, also: list[str]) -> list[str]:
    off = four_dr_hosts(run)
    if awaited := black_out(run, off, also):
        raise RuntimeError(f"with four hosts off, logs wait for {awaited}")
    return off


def blackout(run: AuditedRun) -> None:
    for _ in range(BLACKOUTS):
        run.start(black_out_four(run, []))
    # With nine left no stripe decodes, so every log must wait, and say for whom.
    off = others(run.dr, run.etcd_hosts(run.dr))[:len(run.dr.hosts) - 9]
    if not black_out(run, off, []):
        raise RuntimeError("no log waits, though too few hosts are left to read a stripe")
    run.expect_refusal(run.dr, WAITING, "promote", "--yes")
    run.start(off)
    gone = black_out_four(run, run.primary.hosts)
    run.wipe(gone)
    promote_and_rejoin(run)
    run.evict(run.dr, gone)
    run.await_whole(run.dr)


def delete_through_a_power_loss(run: AuditedRun) -> None:
    owner = run.owner(run.primary)
    with ThreadPoolExecutor() as pool:
        deleting = pool.submit(run.ballast, "delete", run.primary)
        sleep(1)
        outage(run, run.lose_power, [owner], 1)
        deleting.result()


def full_disks(run: AuditedRun) -> None:
    # Live data fills the primary. Each later fill begins only if deletes have made room.
    for _ in range(2):
        run.ballast("fill", run.primary)
        run.operate(run.primary, "checkpoint")
        delete_through_a_power_loss(run)
    # Then the log that DR lacks does, since DR's own disks have no byte left.
    run.ballast("delete", run.primary)
    run.pair.await_current()
    crowded = others(run.dr, run.etcd_hosts(run.dr))
    run.crowd(crowded)
    sleep(15)
    run.ballast("fill", run.primary)
    outage(run, run.lose_power, crowded[:2], 1)
    delete_through_a_power_loss(run)
    run.uncrowd(crowded)
    run.ballast("fill", run.primary)
    run.pair.await_current()
    for site in (run.primary, run.dr):
        run.ballast("check", site)


def await_new_thread(run: AuditedRun, host: str) -> None:
    """A flush starts a thread for each row that it gives a table of its own."""
    processes = run.testbed.network.processes(host)

    def threads() -> set[Path]:
        return {task for pid in processes for task in Path(f"/proc/{pid}/task").iterdir()}

    known = threads()
    wait_for(lambda: threads() - known, "a flush of a large row", poll_seconds=0.005)


def check_churn(run: AuditedRun) -> None:
    run.pair.await_current()
    run.note(run_program(*run.churn("check")))


def large_values(run: AuditedRun) -> None:
    run.spawn("churn", run.churn("write"))
    sleep(10)
    for fault in (run.kill, run.lose_power) * 4:
        for site in (run.primary, run.dr):
            owner = random.choice(run.owners(site))
            sleep(3)
            await_new_thread(run, owner)
            sleep(random.uniform(0, 0.3))
            outage(run, fault, [owner], 1)
    run.end_client("churn")
    check_churn(run)
    # With the caches gone, the tables are read around lost disks, and then from rebuilt copies.
    everything = run.dr.hosts + run.primary.hosts
    outage(run, run.lose_power, everything)
    run.pair.await_current()
    lost = four_dr_hosts(run) + others(run.primary, run.etcd_hosts(run.primary))[:2]
    run.wipe(lost)
    run.note(run_program(*run.churn("check")))
    run.start(lost)
    for site in (run.primary, run.dr):
        run.await_whole(site)
    outage(run, run.lose_power, everything)
    check_churn(run)


def mixed_pipelines(run: AuditedRun) -> None:
    run.spawn("pipelines", run.pipelines())
    for fault in (run.kill, run.lose_power, run.stop) * 2:
        sleep(5)
        outage(run, fault, [random.choice(run.owners(run.primary))], 1)
    outage(run, run.lose_power, [run.owner(run.dr)], 1)
    run.end_client("pipelines")
    check_churn(run)


def cold_reads(run: AuditedRun) -> None:
    """DR has just k+m hosts, so every stripe lacks four blocks, and none can be rebuilt."""
    fill = run.out / "fill.rec"
    run.spawn("churn", run.churn("write"))
    run.operate(run.primary, "bench", *run.primary.login, "--workload=blobs", "--hot-percent=0",
                "--value-bytes=1024", "--rate=10000", "--seconds=20", "--drain-seconds=120",
                "--record", fill)
    run.end_client("churn")
    check_churn(run)
    run.operate(run.dr, "checkpoint")
    for during_the_reads in (False, True):
        outage(run, run.lose_power, run.dr.hosts)  # Empties the caches.
        run.pair.await_current()
        down = four_dr_hosts(run)
        run.lose_power(down[:2] if during_the_reads else down)
        with ThreadPoolExecutor() as pool:
            large = pool.submit(run_program, *run.churn("check"))
            small = pool.submit(run.operate, run.dr, "bench", *run.dr.login, "--check", fill)
            if during_the_reads:
                sleep(1)
                run.pause(down[2:], 3)
                run.lose_power(down[2:])
            sleep(15)
            run.note(large.result())
            small.result()
        run.note(f"stripes: {run.status(run.dr)['stripes']}")
        run.start(down)
        run.pair.await_current()


@dataclass
class Round:
    faults: Callable[[AuditedRun], None]
    check: str = "--untested promotion export never-waits"  # The audit's options.
    primary: int = 6
    dr: int = 18
    logs: int = 8
    rate: int = 16_000
    workload: str = "--workload=payments"
    retention: str = "0"
    disk_gib: float = 16


ROUNDS = {
    "processes": Round(processes),
    "partitions": Round(partitions, "--untested promotion export"),
    "lost-disks": Round(lost_disks, dr=19),
    "whole-sites": Round(whole_sites),
    # With twice k+m nodes, a spare extent shares only its owner with the open one.
    "slow-disks": Round(slow_disks, primary=8, dr=30),
    "slow-machines": Round(slow_machines),
    # A log shares a merge among threads only when its level 0 backs up.
    "busy-log": Round(busy_log, logs=1, rate=20_000,
                      workload="--workload=blobs --value-bytes=2048 --hot-percent=10"),
    "switchover": Round(switchover, "--switched-over --untested export never-waits"),
    "disaster": Round(disaster, "--promoted"),
    # The old primary has to go back below its watermarks, and so needs the log from there.
    "consistent": Round(consistent_disaster, f"--consistent {{out}}/{CUT_OFF}", retention="1min"),
    "promote-back": Round(promote_back, "--promoted", logs=4, rate=2000),
    "blackout": Round(blackout, "--promoted --untested never-waits", rate=8000),
    # The default reserve leaves about 200 MB of such a disk.
    "full-disks": Round(full_disks, "--untested promotion export", logs=4, rate=2000,
                        disk_gib=0.75),
    # Each log has two of the churn's four hash tags.
    "large-values": Round(large_values, logs=2, rate=2000),
    "mixed-pipelines": Round(mixed_pipelines, logs=1, rate=4000),
    "cold-reads": Round(cold_reads, "--untested promotion export", dr=14, logs=2, rate=2000),
}


def play(name: str, options: argparse.Namespace) -> None:
    plan, out = ROUNDS[name], (options.out / name).resolve()
    out.mkdir(parents=True)
    random.seed(name)
    testbed = Testbed.create(options.folder, (plan.primary + 1, plan.dr + 1), 40, plan.disk_gib)
    run = AuditedRun(testbed, options.harbor, out)
    try:
        settings = [*SETTINGS, f"log.retention={plan.retention}"]
        run.begin(plan.logs, int(plan.rate * options.load), plan.workload.split(), settings)
        sleep(8)
        plan.faults(run)
        check = [option.format(out=out) for option in plan.check.split()]
        if run.export.exists():
            run.judge(*check, "--export", run.export)
        else:
            run.judge(*check)
            for site in (run.primary, run.dr):
                run.check_load(site, "--acknowledged")
    except BaseException:
        print(f"{name} FAILED; its testbed stays up in {options.folder}", flush=True)
        for client in run.clients.values():
            client.terminate()
        raise
    testbed.remove()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, for the disks; best under /dev/shm")
    parser.add_argument("out", type=Path, help="for each round's records, verdicts and logs")
    parser.add_argument("--rounds", nargs="+", choices=ROUNDS, default=list(ROUNDS))
    parser.add_argument("--harbor", type=Path, default=Path("build/harbor"))
    parser.add_argument("--load", type=float, default=1, help="times each round's usual rate")
    options = parser.parse_args()
    for name in options.rounds:
        play(name, options)
        print(f"{name} passed", flush=True)


if __name__ == "__main__":
    main()
