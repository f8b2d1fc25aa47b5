# Units waited for mounts that do not exist

**Found by:** an independent tester (a model), restore and deployment.

**How it showed:** For the disk `/srv/d0/stripeline`, the unit wanted `srv-d0-stripeline.mount`.

**Cause:** Each of several disks was taken for a mount point.

**Fix:** The unit wants the mount unit of every parent too. `RequiresMountsFor` would stop the node with one disk, and
`WantsMountsFor` needs systemd 256. Only the generated text is tested, not systemd.

**Cost:** Not measured.

**Tests:** `tests/regression/operations/deployment/test_deploy_mount_units_of_subdirectories.py`.
