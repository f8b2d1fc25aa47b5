"""`stripeline-lab plot`."""

import argparse
from pathlib import Path
from typing import Any

import numpy as np

from ..checks.cap import sum_windows
from ..traffic import ARCHIVAL, CUSTOMER, INTERVAL_S, REPAIR
from .arguments import Subparsers, add_command

_CLASSES = {"archival": ARCHIVAL, "customer": CUSTOMER, "repair": REPAIR}


def define_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "plot", plot_runs)
    parser.add_argument("directories", type=Path, nargs="+", help="output directories of runs")
    parser.add_argument("--output", type=Path, required=True, help="image file to write")
    parser.add_argument("--traffic", choices=tuple(_CLASSES), default="archival")


def plot_runs(arguments: argparse.Namespace) -> int:
    """Plots each uplink's use over time, with several runs side by side."""
    from matplotlib.figure import Figure  # Takes a second to import, and only this command uses it.

    figure = Figure(figsize=(1 + 6 * len(arguments.directories), 8), layout="constrained")
    axes = figure.subplots(3, len(arguments.directories), squeeze=False, sharex="col")
    for column, directory in enumerate(arguments.directories):
        with np.load(directory / "traffic.npz") as series:
            image = _plot_run(axes[:, column], series, arguments.traffic)
        axes[0, column].set_title(directory.stem)
    limit = "cap" if arguments.traffic == "archival" else "link rate"
    figure.colorbar(image, ax=axes[:2, :], label=f"{arguments.traffic} wire bytes in 1 s / {limit}")
    figure.savefig(arguments.output, dpi=100)
    return 0


def _plot_run(axes: Any, series: Any, traffic_class: str) -> Any:
    """Draws a heat map of the uplinks for each direction, and their sum. Returns a heat map."""
    all_windows = sum_windows(series["wire_bytes"][:, _CLASSES[traffic_class]])
    all_limits = series["caps" if traffic_class == "archival" else "rates"]
    times = series["start_s"] + 0.5 + np.arange(len(all_windows)) * INTERVAL_S
    for axis, direction in zip(axes, ("out", "in")):
        is_selected = np.char.endswith(series["names"], f".uplink.{direction}")
        windows, limits = all_windows[:, is_selected], all_limits[is_selected]
        image = axis.imshow(
            (windows / limits).T,
            aspect="auto",
            interpolation="nearest",
            vmin=0,
            vmax=1,
            extent=(times[0], times[-1], len(limits) - 0.5, -0.5),
        )
        axis.set_ylabel(f"rack (uplink {direction})")
        axis.locator_params(axis="y", integer=True)
        total_use = windows.sum(axis=1) / limits.sum()
        axes[2].plot(times, total_use, label=f"all uplinks, {direction}")
    active_times = times[total_use > 0.01 * total_use.max()]
    if len(active_times):
        axes[2].set_xlim(min(active_times[0], 0) - 1, active_times[-1] + 1)
    axes[2].set(xlabel="seconds since the start of archival", ylim=(0, 1.05))
    axes[2].grid()
    axes[2].legend()
    return image
