"""The lab's network and its byte counts, against the kernel's own shaper statistics."""

import json
import os
from pathlib import Path

import pytest

from stripeline_lab.sandbox import run_in_sandbox


@pytest.mark.usefixtures("require_namespaces")
@pytest.mark.parametrize("discipline", ["fifo", "priority"])
def test_counts_shapers_and_partitions(discipline: str, capfd: pytest.CaptureFixture[str]) -> None:
    status = run_in_sandbox([str(Path(__file__).with_name("network_probe.py")), discipline])
    output = capfd.readouterr()
    assert status == 0, output.err
    result = json.loads(output.out)

    for link, shaper_bytes in result["shaper_bytes"].items():
        assert sum(result["series"][link]) == shaper_bytes > 0, link
    assert result["payload_bytes"]["r1n0.link.in"] >= 3_000_000
    assert sum(result["series"]["r0n1.link.in"]) == 0
    # The slowed uplink passes 312,500 bytes in 100 ms, plus its burst and one packet.
    assert max(result["series"]["r1.uplink.in"]) <= 312_500 + 2 * 16_384
    # Out of the rack, into the rack, inside the rack.
    assert result["deliveries"] == {
        "r0 one_way=False": [False, False, True],
        "r0 one_way=True": [False, True, True],
        "r0n0 one_way=True": [False, True, False],
    }


@pytest.mark.usefixtures("require_namespaces")
@pytest.mark.skipif(not os.access("/dev/net/tun", os.W_OK), reason="needs /dev/net/tun")
def test_counts_on_a_link_without_ethernet_headers(capfd: pytest.CaptureFixture[str]) -> None:
    status = run_in_sandbox([str(Path(__file__).with_name("tun_probe.py"))])
    output = capfd.readouterr()
    assert status == 0, output.err
    result = json.loads(output.out)
    assert result["wire_bytes"] == [result["ip_bytes"] + 14] * 2
