# The promises of 0.3.0, and a check of each

A model that wrote none of the product listed what README.md and docs/ promise, recorded what clients sent and got under faults, and compared the two.
It found no lost object and no wrong byte. The last runs used the C++ of 71c640e4. The scripts share no checking code with the lab or the tests, and are not in the repository.

## The checks

Clusters had 18 nodes in six racks, three gateways, two archivers and one to three metadata groups, each process in its own network namespace.
Repair, scrub, compaction and the quarantine ran at intervals of seconds. The machine's load average was 40 to 290 on 32 cores.

| Name | What ran | Runs (on 71c640e4) |
|---|---|---|
| Faults | Random requests of every kind on 971 keys, beside clients with exact models of undelete, expiration, policies and keys. Jobs, drains, `fsck` and moves of slots ran throughout. Up to four faults at a time: kills, pauses, partitions (also one-way, partial, lossy and flapping), wiped and rolled-back disks, corrupt files. One run had no faults. | 7 (1) |
| Restores | 19 restores by the runbook, of one, two or all groups, some across a move or without two nodes, while clients and jobs went on. Kills, pauses and partitions ran between the restores. Each key is written once, so its permitted states follow from the times. | 6 (2) |
| Upgrades | A build of an earlier release stored, archived and deleted under load. 683996b and 8fa0922 were stopped and upgraded; ad20390 was upgraded rolling, three times. The same record then continued through a split and faults. | 5 (1) |
| Probes | 62 single statements of the documents, on two groups | 1 (0) |
| Lab | `lab-faults` at `--scale 0.2` with new seeds and a lowered share; the busiest second used 96% and 94% of a cap | 2 (1) |
| Install | `make demo`, the README's commands and `make package` from a clone, first in a minimal Debian 12 root without a compiler. The package was installed in another such root, and run as its user. systemd did not run. | 2 (1) |

Together that is about 620,000 requests and 600 faults. The logs and metrics show that the rare paths ran: 4,200 reconnected flows, 2,400 reused slots,
240 additions of hot replicas, 2,600 repairs by decoding and 1,750 undeleted objects. In the last rolling upgrade, the slowest of 12,805 requests other than a PUT took 1.7 s; none got a 5xx.
Seven were sent on connections to a gateway that had restarted, and one PUT outlasted its client's timeout of 1.5 s.

**The checker can fail.** It reported each of eleven planted errors: a stale read, a lost write, a revived object, a private object served, a public one refused, a key missing from a listing,
an ignored condition, a 503 during the upgrade, a changed replica, a changed parity and a leftover file. Its earlier version only printed leaked files, its own exceptions, undecided keys and
failures without a fault; all four now fail a run.

## Findings

| Finding | State |
|---|---|
| Writes and deletes in flight across a restore of the root got 403 `InvalidAccessKeyId` for a valid key, which clients do not retry | Fixed in 874fda87; not seen since |
| Just after the root's `force-recover`, one of 104 anonymous GETs of withdrawn objects got 200, probably before its gateway had learned of the suspension | Fixed in f219116b; none of 383 since, of which 117 followed a restore of the root |
| Restoring only the giving group from before a move leaked two and three blocks, in both such runs | Open, in the known issues. The later runs restored all groups after a move, which leaked nothing. |
| A PUT in flight across a restore can get 500 instead of 503 | Open, in the known issues |
| Without any fault, 77 of about 26,000 files stayed in quarantine, all outside the root group | As docs/guarantees.md allows for uncommitted appends. f29c1e06 removes one cause; not measured again. |
| The runbook omitted `broken_moved_object` for a deleted object; README.md and docs/delivery.md described two bugs that had been fixed | Corrected |

Three alarms were the checker's own. With a group down, DeleteObjects rightly answers 200 with an `Error` for each of that group's keys. `fsck` rightly reports objects that were deleted since
a restored backup. And the directory of a backup of several groups can be listed by others, but its files are private.

**Not checked.** Power loss, wrong clocks, HTTPS, rollbacks of a whole group, and anything at scale; the suite covers the first four. A quarantine of 10 s would hide a file that is quarantined
when it should be deleted, so the run without faults kept the three days. The files of a killed gateway's open writes, which stay for ten minutes, were not awaited.

## The list

The last column names the checks above under which a promise held. "Suite" means that only the repository's own tests, named beside it, cover it; this
check did not repeat them. Test files are in `tests/integration` unless a path is given. Numbers are defaults.

### The five guarantees

| # | Promise (docs/guarantees.md) | Checked by | Result |
|---|---|---|---|
| G1 | Spare replicas go only after the stripe's commit, with four durable parities in four racks | Record samples, and every read; lab `early-delete`, `test_archive_crash_*.py` | Faults |
| G2 | A stripe is whole and decodable from any ten pieces, or invisible | Parities encoded again from the files; reads without four nodes | Faults, Restores, Probes |
| G3 | A read returns the written bytes, or ends short of `Content-Length` | Every byte of every response, also of ranges and cut responses | Faults, Restores, Upgrades |
| G4 | The operations on a key are linearizable over all gateways, and a failed one takes effect at most once | A search for a linearization of each key | Faults, Upgrades |
| G5 | Any two nodes, and any two voters of a group, may be lost | Every key read without two nodes; voters killed, wiped and rolled back | Faults, Restores |
| G6 | An acknowledged write is synced on three nodes and three voters | `test_metadata_power_loss.py`, the simulation | Suite |
| G7 | Archival stays under its share of each link in every second; a lower share holds within 2 s; a cap under 5 KB/s is refused | Lab `cap`, `test_archive_shares.py` | Lab; the refusal: Probes |
| G8 | A stripe is on 14 nodes, at most four in a rack; replicas are never all in one rack | Record samples; the final records | Faults, Restores |
| G9 | Once quiet, each file belongs to a live block, apart from the listed delays | Everything is deleted, and the disks must be empty | Faults, Upgrades; Restores: see the findings |
| G10 | No process exits by itself | Exit codes and logs | Faults, Upgrades |

### S3

| # | Promise (docs/s3.md, delivery.md, security.md) | Checked by | Result |
|---|---|---|---|
| S1 | Listings, copy sources, and the creation and deletion of buckets are strongly consistent; the cache is never stale | They count as reads and writes in G4; three keys get a quarter of the requests | Faults |
| S2 | Conditional writes and deletes are atomic; conditional reads, ranges and `partNumber` are exact | Conditions are part of G4's model | Faults |
| S3 | Acknowledged parts stay; a repeated completion takes effect once | ListParts before each completion; retries are one operation in G4 | Faults, Upgrades |
| S4 | Archival, compaction and moves keep ETag and `Last-Modified` | Compared over all reads of a write | Faults, Upgrades |
| S5 | `STANDARD_IA` holds from the upload or from archival on, and `STANDARD` with hot replicas | Single requests | Probes |
| S6 | Without a fault, only a read that races a write of its key fails | Each failure must overlap a fault, or follow it by under 5 s | Faults, Upgrades |
| S7 | Limits, wrong checksums and unsupported features get their documented errors and store nothing | Nine refusals; the others in `test_s3_protocol.py`, `test_s3_write_checks.py` | Probes |
| S8 | Anonymous clients read exactly the objects that a policy or an ACL opens, and never list or write | Anonymous answers, 403 included, count as reads in G4 | Faults, Probes |
| S9 | A withdrawn ACL or policy holds on every gateway within 3 s; so does a public access block | Every gateway is asked afterwards, also a cut-off one | Faults, Probes; Restores: see the findings |
| S10 | CORS follows its rules; other policies get `MalformedPolicy` | Single requests | Probes |
| S11 | A new key works at once. No write commits after `key revoke`, and reads end within 3 s. | Keys are created and revoked throughout | Faults |
| S12 | A key does only what `--allow` and `--bucket` permit | Five kinds of key, seven operations each; a put-only key throughout | Faults, Probes |
| S13 | `usage` counts each bucket's objects and bytes, without retained ones | Compared with listings | Faults, Restores, Probes |
| S14 | The aws CLI, boto3, rclone, s3cmd, browsers and nginx work, with both signature versions, presigned URLs, forms and HTTPS | `test_s3_clients.py`, `test_browser.py`, `test_delivery.py` | Suite; aws and boto3: Install |
| S15 | Overload ends in `SlowDown`; steady slow transfers survive; memory and connections are bounded | `tests/regression/s3/overload` | Suite |
| S16 | Internal connections need a certificate, and a node's permits only its own calls | `test_certificates.py`, `tests/regression/node/privileges` | Suite |

### Lifecycle, deletes and space

| # | Promise (docs/lifecycle.md, compaction.md, migration.md, repair.md) | Checked by | Result |
|---|---|---|---|
| L1 | A rule deletes what it matches, never early, and nothing else; an overwrite restarts the age | Days of 4 s; reads just before the due time, and of every object at the end | Faults, Probes |
| L2 | `undelete` returns the last lost object with its ETag and time, `--replace` the first, expired ones too; `purge` is final | A model of each key's versions | Faults |
| L3 | A shorter retention affects only later removals; retained objects block DeleteBucket | Single commands | Probes |
| L4 | Wrong clocks and restores do not hasten expiration | `test_wall_clocks.py`, `test_lifecycle.py`, the simulation | Suite |
| L5 | Shortening, merging and slot reuse change no object, and a crash costs only the attempt | G2 and G3, with passes every second | Faults, Restores |
| L6 | The footprint stays under 1.4 / (1 - threshold), and deleted bytes go after `max_deleted_age` | `test_compaction*.py` | Suite |
| L7 | `STANDARD_IA` uploads are archived without a job; a migration needs 1.6 times its size | A third of the uploads, for G2 and G3; `test_infrequent_access.py` | Faults; the space: Suite |
| L8 | A much-read archived block gets two more replicas, which equal it and go with it | Files compared; G9 | Faults, Probes |

### Archival, repair and disks

| # | Promise (docs/archival.md, pacing.md, repair.md, disks.md, disk-queue.md) | Checked by | Result |
|---|---|---|---|
| A1 | A job survives every failover and restart, can be paused and cancelled, and is safe with each strategy and policy | Jobs run throughout, and the last must end | Faults |
| A2 | A flow resumes after a broken connection or a stall | Connections are reset about once a second; G2 | Faults |
| A3 | Selection, skipped blocks, the nightly window, the forecast and the report are as described | `test_archive_commands.py`, `test_archive_nightly.py`, `test_archive_report.py` | Suite |
| A4 | Archival keeps to `disk_share`, and reads go first | `test_node_disk.py`, unit tests of the queue | Suite |
| A5 | Repair restores full redundancy after corrupt, absent, wiped and rolled-back files | `status` and a full `fsck` at the end | Faults |
| A6 | Drains, maintenance, rebalancing and `fsck` are safe in use; a maintenance that would hide data is refused | They run throughout | Faults, Probes |
| A7 | A faulty disk leaves service alone; disks change without a restart; foreign ones are refused | `test_multiple_disks.py`, `test_identity.py`, `tests/regression/node/disks` | Suite; `disk replace`: Faults |

### Metadata and recovery

| # | Promise (docs/metadata.md, recovery.md) | Checked by | Result |
|---|---|---|---|
| M1 | Voters with current, old or empty disks rejoin, and a group that restarts whole resumes | G4, and `/health` within 90 s of each fault | Faults |
| M2 | Groups are added while the cluster serves; moves survive crashes and `--cancel`, and move no bytes | One group becomes three, then random slots keep moving | Faults, Probes |
| M3 | While a group is down, the root included, the others serve and fail over; its keys and listings get 503 | Each of two groups is stopped | Probes |
| M4 | A backup has every write acknowledged before it; after the runbook each of its undeleted objects is readable, also without two nodes | Every object, after each restore | Restores |
| M5 | Restoring one group changes no key of another, and later writes stay | The same | Restores |
| M6 | After a recovery of the root, S3 answers 503 until `metadata confirm`; deletes are frozen until `fsck` | Every answer meanwhile | Restores: see the findings |
| M7 | A rollback is detected, and unknown files are quarantined and can be adopted | `test_metadata_rollback.py`, `test_restore_adoption.py`, the simulation | Suite; adoption: Restores |
| M8 | Full, hung, corrupt and foreign voter disks have the documented effects | `test_metadata_host.py`, `test_metadata_identity.py`, `tests/regression/metadata` | Suite |

### Installation and upgrades

| # | Promise (README.md, docs/deployment.md, configuration.md, operations.md, CHANGELOG.md) | Checked by | Result |
|---|---|---|---|
| I1 | On Debian 12, `make demo` and the README's commands work from a clone | Run as written | Install |
| I2 | The package brings its dependencies and its user, and its cluster archives and serves | Installed by `apt` | Install |
| I3 | `stripeline-deploy` and the systemd units run a cluster | `test_install.py`, which reads the units but starts none | Suite; `--detached`: Install |
| I4 | Data of 0.1.0, 0.2.0 and 0.2.1 opens whole, and is repaired, compacted and split | Written by builds of 683996b, 8fa0922 and ad20390 | Upgrades |
| I5 | A cluster of 0.2.1 serves throughout a rolling upgrade | No request may fail, except at the gateway that restarts | Upgrades |
| I6 | Bad configuration is refused with file and line; `status`, metrics and alerts are as described | `test_init.py`, `test_health.py`, `test_space_report.py` | Suite |

The figures of README.md and docs/performance.md are measurements, not promises. [Known issues](../docs/known-issues.md) narrow G5, G9, S6, S9, S11 and L4.
