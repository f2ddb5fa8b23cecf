#!/usr/bin/python3
"""Plots offered and covered packets a second against machines, from runs of `chainwitness-lab fleet`.

Usage: tools/plot_scaling.py journal/figures/scaling.csv journal/figures/scaling.svg
Needs python3-matplotlib. Each row holds figures that `fleet merge` printed for one run.
"""

import argparse
import csv
from dataclasses import dataclass

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter, NullFormatter


@dataclass(frozen=True)
class Run:
    label: str
    machines: int
    offered: float
    coverage: float

    @property
    def covered(self) -> float:
        return self.offered * self.coverage


def read_runs(path: str) -> list[Run]:
    with open(path, newline="", encoding="utf-8") as file:
        return [Run(row["label"], int(row["hosts"]), float(row["offered_pps"]), float(row["timely_coverage"]))
                for row in csv.DictReader(file)]


def plot(runs: list[Run]) -> Figure:
    figure = Figure(figsize=(8, 6), layout="constrained")
    axes = figure.subplots()
    machines = [run.machines for run in runs]
    axes.loglog(machines, [run.offered for run in runs], "o", fillstyle="none", ms=10, label="offered")
    axes.loglog(machines, [run.covered for run in runs], "o", label="covered in time")
    for run in runs:
        axes.annotate(f"{run.label}: {run.coverage:.1%}", (run.machines, run.covered),
                      xytext=(9, 0), textcoords="offset points", va="center", fontsize=7)
    ticks = [10, 20, 50, 100, 200, 500, 1000]
    axes.set_xticks(ticks, [str(count) for count in ticks])
    axes.set(xlabel="machines", ylabel="packets a second", xlim=(min(machines) / 1.5, max(machines) * 3.5))
    axes.xaxis.set_minor_formatter(NullFormatter())
    axes.yaxis.set_major_formatter(EngFormatter())
    axes.grid(alpha=0.3)
    axes.legend()
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description="Plots the fleet runs.")
    parser.add_argument("data", help="the CSV file of runs")
    parser.add_argument("out", help="the SVG or PNG file to write")
    arguments = parser.parse_args()
    matplotlib.rcParams["svg.fonttype"] = "none"
    plot(read_runs(arguments.data)).savefig(arguments.out)


if __name__ == "__main__":
    main()
