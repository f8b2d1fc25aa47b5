"""Every metadata voter loses power, and with it all unsynced writes."""

import contextlib
import subprocess
from pathlib import Path

from conftest import ClusterFactory
from support.append_history import AppendHistory
from support.metalog_cluster import VOTERS, MetalogCluster
from support.power_loss import cut_power, mount_image, requires_loop_devices

IMAGE_SIZE_BYTES = 2 << 30  # Sparse.

pytestmark = requires_loop_devices


def test_power_loss_keeps_acknowledged_writes(
    create_cluster: ClusterFactory, tmp_path: Path
) -> None:
    image, disk = tmp_path / "disk.img", tmp_path / "disk"
    disk.mkdir()
    with image.open("wb") as file:
        file.truncate(IMAGE_SIZE_BYTES)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    metas = MetalogCluster(create_cluster(start=False))
    for name in VOTERS:
        metas.get_directory(name).symlink_to(disk / name)

    with contextlib.ExitStack() as powered:

        def power_on() -> None:
            powered.enter_context(mount_image(image, disk))
            powered.enter_context(metas)
            for name in VOTERS:
                (disk / name).mkdir(exist_ok=True)
            subprocess.run(["sync", "--file-system", disk], check=True)
            metas.start(*VOTERS)

        power_on()
        with AppendHistory(metas) as history:
            for _ in range(3):
                history.wait_for_progress()
                cut_power(disk)
                powered.close()
                power_on()
    image.unlink()
