#!/usr/bin/python3
"""Plots coverage against jitter, load and added delay, from runs of `chainwitness-lab bench channel`.

Usage: tools/plot_channel.py build/chainwitness-lab docs/figures/timing-coverage.svg
Needs python3-matplotlib. The figures follow from the seed, and are also printed.
"""

import argparse
import json
import subprocess
from dataclasses import dataclass

import matplotlib
from matplotlib.figure import Figure

Report = dict[str, float]


@dataclass(frozen=True)
class Sweep:
    label: str
    option: str
    unit: str
    values: tuple[float, ...]


SWEEPS = (
    Sweep("link jitter (us)", "--jitter", "us", (100, 200, 300, 400, 500, 600, 800)),
    Sweep("load of each function", "--load", "", (0.5, 0.7, 0.8, 0.85, 0.9, 0.93)),
    Sweep("max_delay (ms)", "--max-delay", "ms", (0.5, 1, 1.5, 2, 3, 4)),
)


def bench(lab: str, *options: str) -> Report:
    run = subprocess.run([lab, "bench", "channel", "--json", "--threads", "4", *options],
                         check=True, stdout=subprocess.PIPE)
    report: Report = json.loads(run.stdout.splitlines()[-1])
    return report


def measure(lab: str, *setting: str) -> dict[str, float]:
    """The coverage of each curve at one point."""
    call = bench(lab, "--chains", "32", "--rivals", *setting)
    fleet = bench(lab, "--chains", "100", "--traffic", "fleet", "--model-only", *setting)
    return {
        "reference mix, closed spells": fleet["coverage"],
        "one call, closed spells": call["clean_packet_share"],
        "one call, BCH(59,32)": 1 - call["bch_false_flag_share"],
        "one call, one bit a gap": 1 - call["naive_false_flag_share"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description="Plots the timing channel's coverage.")
    parser.add_argument("lab", help="the chainwitness-lab program")
    parser.add_argument("out", help="the SVG or PNG file to write")
    arguments = parser.parse_args()

    matplotlib.rcParams["svg.fonttype"] = "none"
    figure = Figure(figsize=(12, 4), layout="constrained")
    plots = figure.subplots(1, len(SWEEPS), sharey=True)
    for plot, sweep in zip(plots, SWEEPS):
        points = [measure(arguments.lab, sweep.option, f"{value}{sweep.unit}") for value in sweep.values]
        print(sweep.label, sweep.values)
        for curve, marker in zip(points[0], "os^x"):
            percents = [round(100 * point[curve], 2) for point in points]
            print(" ", curve, percents, flush=True)
            plot.plot(sweep.values, percents, marker=marker, label=curve)
        plot.set_xlabel(sweep.label)
        plot.grid(alpha=0.3)
    plots[0].set_ylabel("packets covered (%)")
    figure.legend(*plots[0].get_legend_handles_labels(), loc="upper center", ncols=4, frameon=False)
    figure.get_layout_engine().set(rect=(0, 0, 1, 0.92))
    figure.savefig(arguments.out)


if __name__ == "__main__":
    main()
