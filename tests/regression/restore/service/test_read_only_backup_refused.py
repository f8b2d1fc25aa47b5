"""The voter's user can restore a backup whose files are write-protected."""

import os
import shutil
import subprocess
from collections.abc import Callable

from support.backups import create_backup
from support.cluster import STRIPELINE, Cluster

# Without these capabilities, root obeys file modes as the user `stripeline` does.
DROP_PRIVILEGES = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"]


def test_restore_accepts_backup(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    backup = create_backup(cluster)
    subprocess.run(["chmod", "a-w", *backup.iterdir()], check=True)
    cluster.stop()
    shutil.rmtree(cluster.directory / "meta0")
    prefix = DROP_PRIVILEGES if os.geteuid() == 0 else []
    command = [*prefix, STRIPELINE, "metadata", "restore", "--name", "meta0", "--from", backup]
    result = subprocess.run(command, capture_output=True, text=True, env=cluster.get_environment())
    assert result.returncode == 0, result.stderr
