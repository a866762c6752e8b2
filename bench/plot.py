#!/usr/bin/python3
"""Draws lag over time, or lag against load.

  harbor bench ... --json --series > run.json
  bench/plot.py time run.json lag.png --mark 20 "node killed"

  bench/compare.py --rows --sweep 5000 20000 50000 100000 --json results.json
  bench/plot.py load results.json lag.png
"""

import argparse
import json
import math
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter, LogLocator, NullFormatter, StrMethodFormatter


def style_lag_axis(axes: Any, label: str) -> None:
    axes.set_yscale("log")
    axes.set_ylabel(label)
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,g}"))
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left", frameon=False)


def draw_time(figure: Figure, run: dict[str, Any], marks: list[list[str]]) -> None:
    series = run["series"]
    lag, rate = figure.subplots(2, sharex=True, height_ratios=(3, 1))
    ticks = series["worst_lag_ms"]
    lag.plot([i * series["tick_ms"] / 1000 for i in range(len(ticks))],
             [value or math.nan for value in ticks], linewidth=0.6, label="worst log")
    seconds = series["seconds"][:math.ceil(run["seconds"])]
    lag.stairs([(second["lag_ms"] or {}).get("p99", math.nan) for second in seconds],
               baseline=None, zorder=3, color="C1", label="per write, p99")
    style_lag_axis(lag, "lag, ms")

    rate.stairs([second["acknowledged"] for second in seconds], fill=True, alpha=0.5)
    rate.set(xlabel="seconds", ylabel="writes a second", xlim=(0, run["seconds"]))
    rate.yaxis.set_major_formatter(EngFormatter())
    for second, label in marks:
        lag.axvline(float(second), color="gray", linestyle=":")
        lag.text(float(second), 1.01, label, transform=lag.get_xaxis_transform(), ha="center")


def draw_load(figure: Figure, results: dict[str, Any]) -> None:
    axes = figure.subplots()
    for name, figures in results.items():
        held = [run for run in figures["sweep"] if run["kept_up"]]
        axes.plot([run["rate"] for run in held], [run["worst_lag_ms"]["p99"] for run in held],
                  marker="o", label=name)
    axes.set_xlabel("offered writes a second; a line ends where its system stops keeping up")
    axes.xaxis.set_major_formatter(EngFormatter())
    style_lag_axis(axes, "worst log's lag, p99 ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kind", choices=("time", "load"))
    parser.add_argument("figures", type=Path)
    parser.add_argument("picture", type=Path, help="a .png or .svg file")
    parser.add_argument("--mark", nargs=2, action="append", default=[], metavar=("SECOND", "LABEL"))
    arguments = parser.parse_args()

    figures = json.loads(arguments.figures.read_text())
    figure = Figure(figsize=(9, 4.5), dpi=110, layout="constrained")
    if arguments.kind == "load":
        draw_load(figure, figures)
    elif "series" in figures:
        draw_time(figure, figures, arguments.mark)
    else:
        parser.error(f"{arguments.figures} has no series; give harbor bench --json --series")
    figure.savefig(arguments.picture)


if __name__ == "__main__":
    main()
