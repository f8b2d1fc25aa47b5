"""Formats a report's main figures and its time breakdown as a Markdown table."""

from collections.abc import Iterator, Mapping
from typing import Any


def format_time_table(report: Mapping[str, Any]) -> str:
    rows = [("Figure", "Value"), ("---", "---")]
    if report["time_breakdown"]:
        rows += [*_list_result_rows(report), *_list_breakdown_rows(report["time_breakdown"])]
    separate_reads = {
        f"{phase}, through separate gateways": reads
        for phase, reads in report.get("separate_gateway_reads", {}).items()
    }
    for phase, reads in (report["reads"] | separate_reads).items():
        rows += _list_read_rows(phase, reads)
        if "outside_faults" in reads:
            rows += _list_read_rows(f"{phase}, from 2 s after each fault", reads["outside_faults"])
    rows.append(("Promise violations", str(dict(report["violation_counts"]) or "none")))
    return "\n".join(f"| {name} | {value} |" for name, value in rows)


def _list_read_rows(name: str, reads: Mapping[str, Any]) -> Iterator[tuple[str, str]]:
    if reads["count"]:
        latency = f"{reads['p50_ms']:.1f} / {reads['p99_ms']:.1f}"
        yield f"Reads {name}, p50 / p99 in ms", f"{latency}; {reads['errors']} failed"


def _list_result_rows(report: Mapping[str, Any]) -> Iterator[tuple[str, str]]:
    breakdown, stripe_count = report["time_breakdown"], report["job"].get("stripes_committed", 0)
    yield "Archived", f"{report['archived_bytes'] / 1e9:.2f} GB, {stripe_count} stripes"
    yield "Time / uplink bound", (
        f"{report['elapsed_s']:.1f} s / {report['bound_s']:.1f} s = {report['bound_ratio']:.2f}"
    )
    if (lost_links_bound_s := report["lost_links_bound_s"]) > report["bound_s"]:
        yield "Time / bound with lost links", (
            f"{report['elapsed_s']:.1f} s / {lost_links_bound_s:.1f} s = "
            f"{report['elapsed_s'] / lost_links_bound_s:.2f}"
        )
    if rate := breakdown["middle_rate_bytes_s"]:
        yield "Rate from 10% to 90% of the bytes", (
            f"{rate / 1e9:.3f} GB/s, {breakdown['middle_rate_ratio']:.2f} of the bound's"
        )
    yield "Crossings per stripe", f"{report['crossings_per_stripe']:.2f}"
    if aborted_count := report["aborted_attempts"]:
        yield "Aborted attempts", f"{aborted_count}, {aborted_count / max(stripe_count, 1):.1%}"
    else:
        yield "Aborted attempts", str(aborted_count)
    before_ms, during_ms = (report["read_p99_ms"][phase] for phase in ("before", "during"))
    if before_ms and during_ms:
        yield "Read p99 during / before", f"{during_ms / before_ms:.2f}"
    yield "Largest use of a cap in 1 s", f"{report['cap_peak_ratio']} ({report['cap_peak_link']})"


def _list_breakdown_rows(breakdown: Mapping[str, Any]) -> Iterator[tuple[str, str]]:
    for phase, times in breakdown["phases"].items():
        yield f"Racks, 50% / 90% / last: {phase.replace('_', ' ')}, s", " / ".join(
            f"{value:.1f}" for value in times.values()
        )
    for group in breakdown["rack_groups"]:
        name = f"{group['rack_count']} racks with a cap of {group['cap_bytes_s'] / 1e6:.3g} MB/s"
        states = ", ".join(f"{state} {value:.0%}" for state, value in group["cpu"].items())
        yield f"Up to the 90%, {name}: processors", f"{states} (max steal {group['max_steal']:.0%})"
        yield "Their use of the cap, least / median / most", "; ".join(
            f"{direction} " + " / ".join(f"{value:.0%}" for value in uses.values())
            for direction, uses in group["cap_use"].items()
        )
    yield "Use of all uplinks' caps in 20 steps, %", " ".join(
        f"{100 * value:.0f}" for value in breakdown["uplink_use_timeline"]
    )
    for kind in ("role", "thread"):
        yield f"Cores by {kind}, before / during", ", ".join(
            f"{name} {cores['before']} / {cores['during']}"
            for name, cores in breakdown[f"cores_by_{kind}"].items()
        )
    if steal := breakdown["other_machines_steal"]:
        yield "Steal on the other machines", ", ".join(f"{value:.0%}" for value in steal.values())
    yield "Last racks: finish, own bytes at the cap, cause", "; ".join(
        f"{rack['rack']} {rack['finish_s']:.1f} s, {rack['own_work_s']:.1f} s, {rack['cause']}"
        for rack in breakdown["last_racks"]
    )
