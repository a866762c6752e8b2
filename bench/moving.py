#!/usr/bin/env python3
"""Times an import from Redis into a pair, a cutover under writes, and an export from DR."""

import argparse
import contextlib
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from harness import LocalPair, Program, run, wait_for

# Each shard keeps the keys of its own slots. Every fourth key of a mix is a hash.
FILL = """#!lua flags=allow-cross-slot-keys
for i = ARGV[1], ARGV[2] - 1 do
  local key, value = 'payment:' .. i, string.rep(redis.sha1hex(i), 2)
  if ARGV[3] == 'True' and i % 4 == 0 then
    redis.pcall('HSET', key, 'cents', i, 'state', 'paid', 'card', i % 9973, 'note', value)
  else
    redis.pcall('SET', key, value, 'EX', 86400)
  end
end"""


def start(stack: contextlib.ExitStack, *words: object) -> None:
    child = stack.enter_context(subprocess.Popen(list(map(str, words)), stdout=subprocess.DEVNULL))
    stack.callback(child.kill)


def start_source(stack: contextlib.ExitStack, folder: Path, ports: range) -> None:
    for port in ports:
        log = folder / f"{port}.log"
        start(stack, "redis-server", "--port", port, "--bind", "127.0.0.1", "--save", "",
              "--dir", folder, "--logfile", log, "--cluster-port", port + 1000,
              "--cluster-enabled", "yes" if len(ports) > 1 else "no", "--cluster-config-file", port)
        wait_for(lambda: log.exists() and "Ready" in log.read_text(), "Redis")
    if len(ports) > 1:
        run("redis-cli", "--cluster-yes", "--cluster", "create", *(f"127.0.0.1:{p}" for p in ports))
        wait_for(lambda: all("state:ok" in run("redis-cli", "-p", port, "cluster", "info")
                             for port in ports), "the cluster")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--harbor", type=Path, default=Path(__file__).parents[1] / "build/harbor")
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--mixed", action="store_true", help="with hashes among the strings")
    parser.add_argument("--shards", type=int, default=1, help="1, or at least 3 for a cluster")
    parser.add_argument("--base-port", type=int, default=7000)
    args = parser.parse_args()

    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        folder, ports = Path(name), range(args.base_port + 500, args.base_port + 500 + args.shards)
        start_source(stack, folder, ports)
        for port in ports:
            for first in range(0, args.keys, 100_000):
                end = min(first + 100_000, args.keys)
                run("redis-cli", "-e", "-p", port, "eval", FILL, 0, first, end, args.mixed)
        pair = LocalPair(Program(args.harbor), folder / "pair")
        stack.callback(pair.down)
        pair.launch(args.base_port)

        log = folder / "import.log"
        importer = pair.harbor.launch(log, "import", "-c", pair.cluster("primary").file,
                                      "--from", f"redis://127.0.0.1:{ports[0]}", "--follow",
                                      "--no-sentinel", "--will-stop-source")
        stack.callback(importer.kill)
        wait_for(lambda: importer.poll() or "Following" in log.read_text(), "the copy")
        start(stack, "redis-benchmark", "-p", ports[0], "-t", "set", "-r", 100_000, "-c", 3,
              "-n", 10**9, *(["--cluster"] if args.shards > 1 else []))
        time.sleep(2)
        importer.send_signal(signal.SIGUSR1)
        importer.wait()
        print(log.read_text(), end="")

        began = time.monotonic()
        said = pair.cluster("dr").execute("export", "--rdb", folder / "all.rdb").stdout
        print(f"{said}The export took {time.monotonic() - began:.1f} s.")


if __name__ == "__main__":
    main()
