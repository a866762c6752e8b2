"""Transfers between accounts, made by stock client libraries."""

import collections
import itertools
import os
import random
import subprocess
import sys
import threading

from harness.command import ROOT
from harness.waiting import wait_until

CLIENTS = ROOT / "tests/processes/clients"
LIBRARIES = ("ioredis", "node-redis", "glide", "redis-py")
BANKS = [f"{{bank{number}}}" for number in range(8)]
OPENING = {f"{bank}{name}": 100 for bank in BANKS for name in "abc"}


class Teller:
    """Keeps a program of tests/processes/clients busy with seeded transfers, a few at a time."""

    def __init__(self, library, folder, addresses, login):
        program = ([sys.executable, CLIENTS / "transfers.py"] if library == "redis-py"
                   else ["node", CLIENTS / "transfers.js", library])
        self.library = library
        self.asked = {}
        self.confirmed = {}
        self.asking = True
        self._random = random.Random(library)
        self._numbers = itertools.count()
        with open(folder / f"{library}.log", "w") as errors:
            self._process = subprocess.Popen(
                [*program, addresses], text=True, bufsize=1,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors,
                env=os.environ | login)
        for bank in BANKS:
            self._ask(bank)
        threading.Thread(target=self._follow, daemon=True).start()

    def tell(self, *words):
        self._process.stdin.write(" ".join(map(str, words)) + "\n")

    def _ask(self, bank):
        source, target = (bank + name for name in self._random.sample("abc", 2))
        receipt = f"{bank}:{self.library}:{next(self._numbers)}"
        cents = self._random.randint(1, 90)
        self.asked[receipt] = source, target, cents
        self.tell(source, target, receipt, cents)

    def _follow(self):
        for line in self._process.stdout:
            # Glide writes its own log here too.
            if line.startswith("{bank"):
                receipt, outcome = line.split()
                if self.asking:
                    self._ask(receipt.split(":")[0])
                self.confirmed[receipt] = outcome

    def counts(self):
        return collections.Counter(receipt.split(":")[0] for receipt in list(self.confirmed))

    def close(self):
        self.asking = False
        self._process.kill()
        self._process.wait()


def await_progress(tellers):
    """Until each has confirmed, in every bank, a transfer that it began after this call."""
    for teller, before in [(teller, teller.counts()) for teller in tellers]:
        wait_until(lambda: all(teller.counts()[bank] >= before[bank] + 2 for bank in BANKS),
                   f"{teller.library} to go on")


def finish(tellers):
    for teller in tellers:
        teller.asking = False
    wait_until(lambda: all(len(teller.confirmed) == len(teller.asked) for teller in tellers),
               "the last transfers")


def expected_keys(tellers):
    """What a site holds if it has each confirmed transfer once."""
    balances = dict(OPENING)
    outcomes = {}
    for teller in tellers:
        outcomes |= teller.confirmed
        assert set(teller.confirmed.values()) == {"paid", "declined"}
        for receipt, (source, target, cents) in teller.asked.items():
            if teller.confirmed[receipt] == "paid":
                balances[source] -= cents
                balances[target] += cents
    assert min(balances.values()) >= 0
    expected = {account: b"%d" % cents for account, cents in balances.items()}
    expected |= {key: b'{"outcome":"%s"}' % outcome.encode() for key, outcome in outcomes.items()}
    return expected
