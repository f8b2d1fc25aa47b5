"""Checks archival wire bytes against the cap in every sliding 1 s window."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from ..traffic import ARCHIVAL, INTERVAL_S, INTERVALS_PER_S, Traffic
from . import Violation

SHARE_CHANGE_GRACE_S = 2.0


class ShareChange(NamedTuple):
    time: float
    share: float


class CapResult(NamedTuple):
    peak_ratio: float
    peak_link: str
    violations: list[Violation]


def sum_windows(series: npt.NDArray[np.uint32]) -> npt.NDArray[np.int64]:
    """Returns, for each interval, the sum over the second that starts with it."""
    totals = series.astype(np.int64)
    for shift in range(1, INTERVALS_PER_S):
        totals[:-shift] += series[shift:].astype(np.int64)
    return totals


def check_cap(
    traffic: Traffic, initial_share: float, changes: Sequence[ShareChange], origin_time: float
) -> CapResult:
    """A window may use the largest share in force during it or the grace period before it."""
    window_times = traffic.start_time + np.arange(len(traffic.wire_bytes)) * INTERVAL_S
    periods = [ShareChange(-np.inf, initial_share), *sorted(changes), ShareChange(np.inf, 0)]
    shares = np.zeros(len(window_times))
    for period, next_period in zip(periods, periods[1:]):
        applies = (window_times + 1 > period.time) & (
            window_times < next_period.time + SHARE_CHANGE_GRACE_S
        )
        shares = np.maximum(shares, applies * period.share)

    peaks = []
    violations = []
    for index, link in enumerate(traffic.links):
        caps = (link.link_share or shares) * link.bytes_per_s
        ratios = sum_windows(traffic.wire_bytes[:, ARCHIVAL, index]) / caps
        peak_window = int(ratios.argmax())
        peaks.append((float(ratios[peak_window]), link.name))
        if ratios[peak_window] > 1:
            violations.append(
                Violation(
                    "cap",
                    f"link={link.name} peak_ratio={ratios[peak_window]:.3f} "
                    f"at_s={window_times[peak_window] - origin_time:.1f} "
                    f"window_count={np.count_nonzero(ratios > 1)}",
                )
            )
    return CapResult(*max(peaks), violations)
