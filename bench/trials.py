"""The measurements. Each starts a system on empty disks, and reads every write back."""

import json
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

from harness import Json
from meter import costs, describe_quarters, sample_each_second
from systems import Harbor, Setup, System

LAG_BOUND_MS = 1000
TOP_RATE_PRECISION = 0.05
SLOWEST_TOP_RATE = 10_000
READS_PER_WRITE = 10
READERS_CONNECTIONS = (4, 32)


@dataclass
class Trials:
    kind: type[System]
    setup: Setup
    seconds: int
    disk_seconds: int
    pipelines: list[int]
    wide_nodes: int
    wide_logs: int
    catch_up_mbit: float

    def load(self, system: System, *flags: object, start: float | None = None) -> Json:
        """One run of the bench. Its "settled" costs are those of the second half."""
        record = system.folder / "run.rec"
        link = system.link_bytes()
        start = start or time.time() + 1
        with ThreadPoolExecutor() as pool:
            sampling = pool.submit(sample_each_second, system, start, self.seconds)
            result: Json = json.loads(system.run_bench(
                *system.primary, "--seconds", self.seconds, "--start-at", f"{start:.3f}",
                "--drain-seconds", 120, "--timeout-seconds", 600, "--record", record, "--json",
                "--series", *flags))
        result["settled"] = costs(sampling.result(), result, 0.5, 1)
        result["link_bytes"] = (system.link_bytes() - link) / result["acknowledged"]
        system.run_bench(*system.replica, "--check", record)
        lag = result["worst_lag_ms"]
        print(f"  {' '.join(map(str, flags))}: worst lag p99 {lag['p99']:.0f}, max {lag['max']:.0f}"
              f"; by quarter: {describe_quarters(sampling.result(), result)}", file=sys.stderr)
        return result

    def fresh_load(self, setup: Setup, *flags: object) -> Json:
        with self.kind(setup) as system:
            return self.load(system, *flags)

    def top_run(self, setup: Setup) -> Json | None:
        """The fastest run in which all was acknowledged and covered, with lag under the bound."""
        def bounded(run: Json) -> bool:
            return bool(run["covered"] == run["offered"]
                        and run["worst_lag_ms"]["max"] <= LAG_BOUND_MS)

        def speed(run: Json) -> int:
            return int(run["acknowledged_per_second"])

        runs = []
        for pipeline in self.pipelines:
            with self.kind(setup) as system:
                runs.append(self.load(system, "--rate", 0, "--pipeline",
                                      pipeline // system.connections))
        # Unpaced, a primary may outrun its replica. Then slow down in steps, and bisect the last.
        too_fast = max(map(speed, runs))
        good = [run for run in runs if bounded(run)]
        while too_fast > SLOWEST_TOP_RATE:
            held = max(map(speed, good), default=0)
            if held >= (1 - TOP_RATE_PRECISION) * too_fast:
                break
            rate = round(max(0.85 * too_fast, (held + too_fast) / 2))
            run = self.fresh_load(setup, "--rate", rate)
            if bounded(run):
                good.append(run)
            if not bounded(run) or speed(run) < (1 - TOP_RATE_PRECISION / 2) * rate:
                too_fast = rate
        return max(good, key=speed) if good else None

    def top(self) -> Json:
        run = self.top_run(self.setup)
        return {"top-rate": run["settled"]["rate"], "cpu": run["settled"]["cpu_us"]} if run else {}

    def wide(self) -> Json:
        if self.kind is not Harbor:
            return {}
        cores = sorted({*self.setup.server_cores, *self.setup.client_cores})
        run = self.top_run(replace(self.setup, primary_nodes=self.wide_nodes, logs=self.wide_logs,
                                   server_cores=cores, client_cores=cores))
        if not run:
            return {}
        return {"wide-rate": run["settled"]["rate"], "wide-cpu": run["settled"]["cpu_us"]}

    def steady(self) -> Json:
        run = self.fresh_load(self.setup, "--rate", 50_000, "--probe-ms", 2)
        figures = {"link-bytes": run["link_bytes"]}
        # Lag counts only if the offered load was acknowledged.
        if run["kept_up"]:
            figures |= {"lag": run["lag_ms"]["p99"], "worst-lag": run["worst_lag_ms"]["p99"],
                        "steady-cpu": run["settled"]["cpu_us"]}
        return figures

    def read_heavy(self) -> Json:
        """Ten reads for each write, unpaced. A system's best number of connections counts."""
        runs = []
        for connections in sorted({self.kind.connections, *READERS_CONNECTIONS}):
            kind = type(self.kind.__name__, (self.kind,), {"connections": connections})
            run = replace(self, kind=kind).fresh_load(
                self.setup, "--rate", 0, "--read-percent", 100 * READS_PER_WRITE, "--pipeline",
                max(self.pipelines) // connections)
            if run["covered"] == run["offered"] and run["reads_answered"] == run["reads_offered"]:
                runs.append(run["settled"])
        if not runs:
            return {}
        best = max(runs, key=lambda settled: float(settled["rate"]))
        requests = 1 + READS_PER_WRITE
        return {"read-rate": best["rate"] * requests, "read-cpu": best["cpu_us"] / requests}

    def disk(self) -> Json:
        with self.kind(self.setup) as system:
            run = replace(self, seconds=self.disk_seconds).load(system, "--rate", 50_000)
            figures = {"disk-bytes": run["settled"]["disk_bytes"]}
            if self.kind is Harbor:
                # The other systems keep no history.
                system.harbor("history", "set", "--keep", "0", *system.replica)
                system.harbor("checkpoint", *system.replica)
                figures["kept-bytes"] = system.replica_bytes() / run["acknowledged"]
        return figures

    def light(self) -> Json:
        run = self.fresh_load(self.setup, "--rate", 5000, "--burst-ms", 0.2)
        return {"write-p99": run["write_ms"]["p99"], "light-lag": run["worst_lag_ms"]["p99"],
                "light-cpu": run["settled"]["cpu_us"]}

    def catch_up(self) -> Json:
        """Writes behind a cut link, heals it, and times the backlog until it is covered."""
        with self.kind(self.setup) as system, ThreadPoolExecutor() as pool:
            system.link("--cut", "--mbit", self.catch_up_mbit)
            start = time.time() + 1
            loading = pool.submit(self.load, system, "--rate", 20_000, start=start)
            time.sleep(start + self.seconds + 1 - time.time())
            system.link("--heal")
            healed = time.time()
            run = loading.result()
        if not run["kept_up"] or run["covered"] != run["offered"]:
            return {}
        series = run["series"]
        covered = start + len(series["worst_lag_ms"]) * series["tick_ms"] / 1000
        return {"catch-up": run["covered"] / (covered - healed)}

    def sweep(self, rates: list[int]) -> list[Json]:
        runs = [self.fresh_load(self.setup, "--rate", rate) | {"rate": rate} for rate in rates]
        return [{name: run[name] for name in ("rate", "kept_up", "worst_lag_ms", "settled")}
                for run in runs]


@dataclass
class Row:
    label: str
    trial: Callable[[Trials], Json]


ROWS = {
    "cpu": Row("CPU µs per mirrored write, at one log's top rate", Trials.top),
    "top-rate": Row("Top rate of one log, lag under 1 s", Trials.top),
    "wide-rate": Row("Top rate of all cores", Trials.wide),
    "wide-cpu": Row("CPU µs per mirrored write, at that rate", Trials.wide),
    "read-rate": Row("Top requests a second of one log, ten reads a write", Trials.read_heavy),
    "read-cpu": Row("CPU µs per request, at that rate", Trials.read_heavy),
    "lag": Row("Lag per write at 50,000 a second, p99 ms", Trials.steady),
    "worst-lag": Row("Worst log's lag in that run, p99 ms", Trials.steady),
    "steady-cpu": Row("CPU µs per mirrored write, in that run", Trials.steady),
    "write-p99": Row("Write latency at 5,000 a second, p99 ms", Trials.light),
    "light-lag": Row("Worst log's lag in that run, p99 ms", Trials.light),
    "light-cpu": Row("CPU µs per mirrored write, in that run", Trials.light),
    "link-bytes": Row("Link bytes per 170-byte write", Trials.steady),
    "catch-up": Row("Catch-up over a capped link, writes a second", Trials.catch_up),
    "disk-bytes": Row("DR disk bytes per write", Trials.disk),
    "kept-bytes": Row("The same, after a checkpoint", Trials.disk),
}
