# Bug notes

How each bug showed, its cause, the fix and what it cost. The open ones are in [known issues](../../docs/known-issues.md).
A note may name a test that was later merged into another, or removed with the code that it tested.

## S3 and gateways

- [A copy whose client had left overwrote a later PUT](abandoned-copy-overwrites-put.md)
- [Unsigned requests made an idle gateway refuse uploads](abandoned-requests-lower-limit.md)
- [Connections without credentials locked a gateway](anonymous-lockout.md)
- [A long HTTP trailer aborted the process](chunked-trailer-crash.md)
- [An HTTP/1.0 client got chunks](chunks-for-http-1-0.md)
- [A commit gave up on silent holders after 3 s](commit-with-silent-holders.md)
- [A repeated completion confirmed parts that the object lacks](complete-repeat-other-parts.md)
- [The retry of a completion got 404 after an overwrite](complete-retry-after-overwrite.md)
- [The retry of a successful completion got 404](complete-retry-no-such-upload.md)
- [A delete with If-Match succeeded on an absent key](conditional-delete-of-absent-key.md)
- [Metadata with a control character made an object unreadable for Node.js](control-character-in-metadata.md)
- [A copy committed a replaced or deleted source](copy-commits-stale-source.md)
- [Waiting CreateBucket calls occupied the metadata writer](create-bucket-retries-load-writer.md)
- [Readable objects got 503 for lack of decode memory](decode-memory-starvation.md)
- [DeleteBucket failed on many unfinished uploads](delete-bucket-with-uploads.md)
- [A stop lost the log lines of acknowledged deletes](delete-log-lost-at-stop.md)
- [A delete could take effect without a log line](delete-not-logged.md)
- [A stalled DeleteObjects held 12 MiB](delete-objects-memory.md)
- [DeleteObjects of 1,000 large objects got 500](delete-objects-transaction-limit.md)
- [DeleteObjects deleted a prefix of a malformed key](delete-objects-truncates-key.md)
- [A new rack that was down stopped all PUTs](down-node-in-new-rack-stops-puts.md)
- [A download holds its object's whole record](download-holds-whole-record.md)
- [A drained rack stopped all PUTs](drained-rack-stops-puts.md)
- [A rack without nodes stopped all PUTs](empty-rack-is-never-forgotten.md)
- [A PUT stored its body still encoded](encoded-body-is-stored.md)
- [Expiry dropped an acknowledged part](expiry-drops-part.md)
- [A header of any size was accepted](header-limit-not-enforced.md)
- [A job counted a deleted block twice](hedge-counts-block-twice.md)
- [A full gateway closed new connections although one was idle](idle-connection-not-evicted.md)
- [`If-Range` with a date resumed a download from another version](if-range-date-mixes-versions.md)
- [Writes ignored conditions and checksums](ignored-conditions.md)
- [A wrong checksum in an indented trailer was ignored](indented-trailer-checksum.md)
- [The JavaScript SDK took a failed copy for a success](js-sdk-misses-copy-error.md)
- [2,250 access keys stopped S3](key-table-overflow.md)
- [Concurrent part copies from a large object were appended many times](large-source-part-copies-starve.md)
- [A large upload could not be aborted, or replace a large object](large-upload-cannot-be-aborted.md)
- [A client whose first byte was late was evicted](late-first-byte-evicted.md)
- [A PUT failed when its nodes were only slow](late-prefix-fails-put.md)
- [With 230,000 buckets, ListBuckets failed and no upload expired](list-buckets-overflow.md)
- [One DeleteObjects deposed each metadata writer in turn](long-transaction-deposes-writer.md)
- [The marks of a new cluster lacked its ID](mark-without-cluster-id.md)
- [Concurrent listings added gigabytes to every voter](meta-listing-memory.md)
- [New connections starved beside busy ones](new-connections-starve.md)
- [Reads that queue for 15 s on a gateway's link all start to decode (open)](old-reads-bypass-hedge-limit.md)
- [One PUT to each of many buckets stopped all PUTs](open-copy-exhaustion.md)
- [A presigned upload with `Content-MD5=` in its query got 501](presigned-upload-parameters-refused.md)
- [A PUT committed a block whose holders were all dead](put-commits-on-dead-nodes.md)
- [A PUT committed onto drained disks](put-commits-on-drained-disk.md)
- [A PUT committed replicas on a replaced disk](put-commits-on-replaced-disk.md)
- [A PUT committed replicas that a returning disk had lost](put-commits-on-rolled-back-disk.md)
- [A PUT committed a replica that a rollback had shortened](put-commits-replica-of-rolled-back-disk.md)
- [A valid PUT exceeded one transaction](put-exceeds-transaction-limit.md)
- [PUTs failed beside full nodes with several disks](put-fails-on-full-multi-disk-nodes.md)
- [A PUT failed while one of its nodes restarted](put-fails-on-node-restart.md)
- [One client's large commit failed other PUTs](put-fails-with-other-clients-put.md)
- [PUTs got 503 when a large rack died](rack-loss-fails-puts.md)
- [rclone could not use Signature Version 2](rclone-signature-v2-date.md)
- [A copy ignored a second versionId](repeated-copy-source-parameter.md)
- [GetObject refused a repeated unknown parameter](repeated-query-parameter.md)
- [Retrying clients held goodput at zero on one core](retry-overload.md)
- [A revoked key still deleted and replaced objects](revoked-key-open-request.md)
- [A PUT failed when it had to rewrite many blocks](rewrites-exceed-copy-list.md)
- [Downloads that saturated the gateway's link failed](saturated-gateway-link-fails-reads.md)
- [Replacing metadata undid the checksum of a concurrent PUT](self-copy-drops-checksum.md)
- [An unconditional copy got 412](self-copy-precondition-failed.md)
- [A copy onto itself undid an acknowledged PUT or DELETE](self-copy-undoes-put.md)
- [One slow holder stopped every hedge of a gateway](slow-holder-exhausts-hedge-permits.md)
- [A PUT expired while its packed remainder arrived](slow-remainder-expires-write.md)
- [A PUT expired while one buffer arrived](slow-upload-expires.md)
- [Short chunks crawled on a busy gateway](small-chunks-stall.md)
- [Stalled GETs locked a gateway](stalled-downloads.md)
- [Uploads that stalled midway locked a gateway](stalled-uploads.md)
- [A steady chunked upload was cut off](steady-chunked-upload-cut.md)
- [Silent connections evicted steady downloads](steady-readers-evicted.md)
- [A slow PUT lost the holders of its unfinished block one at a time](unfinished-block-loses-holders.md)
- [PUTs took over 20 s while the gateway could not reach a rack](unreachable-rack-hangs-puts.md)
- [GETs of an unreadable object blocked other decodes](unreadable-object-blocks-decodes.md)
- [GETs of an unreadable object disabled read-ahead](unreadable-object-disables-read-ahead.md)
- [An upload without a length exceeded its documented limit](upload-without-length-limit.md)
- [Writes misread If-Match](write-conditions-misevaluated.md)
- [A PUT with a wrong checksum was stored](wrong-checksum-is-ignored.md)
- [New clients evicted each other beside stalled downloads](young-connections-evicted.md)

## Archival

- [The uplink of the leader's rack exceeded its cap](archiver-link-over-cap.md)
- [`--unread-for` missed reads just before a compaction](compaction-drops-read-report.md)
- [A share for a disk changed the forecast but not the job](disk-share-override-has-no-effect.md)
- [`set-share` names no cause after a recovery](early-set-share-message.md)
- [Health checks started the pacing of connections](health-checks-start-pacing.md)
- [`archive plan` varied on an idle cluster](idle-forecast-varies.md)
- [Ten jobs with stripe lists stopped every archiver](job-history-overflow.md)
- [A job failed right after `drain --cancel`](job-starts-on-stale-view.md)
- [The skipped count restarted at a takeover](k18-skipped-count-restarts.md)
- [Control traffic exceeded a very low cap](k6-control-traffic-over-low-cap.md)
- [A lower share was late while the leader stalled](k7-lower-share-late-archiver-stall.md)
- [A lower share did not reach a node whose archival port was cut off](lower-share-late-control-port.md)
- [A much lower share stalled the job](lower-share-stalls-job.md)
- [File systems at 96% archived nothing, with exit status 0](nearly-full-small-disks-archive-nothing.md)
- [A recovered nightly job ran after its window](nightly-job-runs-after-window.md)
- [A node that could not reach other nodes stalled an archival job](partly-cut-off-node-stalls-job.md)
- [`--prefix` with `--unread-for` counted other blocks](prefix-counts-other-blocks.md)
- [Stripes stalled for 30 s after a share was raised again](reused-flow-misses-last-bytes.md)
- [A recovered job archived blocks written after its start](selects-blocks-written-after-start.md)
- [A stripe committed without three of its parities](stripe-commits-without-parities.md)
- [`--stripes-from` skipped a stripe with a compacted object](stripes-from-compacted-object.md)
- [Three tests raced in their setup](three-tests-raced-in-setup.md)
- [`--unread-for` archived blocks that had just been read](unread-for-misses-reads.md)

## Repair, drain and maintenance

- [Disk drains on all three holders never ended](concurrent-disk-drains-deadlock.md)
- [One absent disk blocked the repair of other pieces](decode-reads-absent-disk.md)
- [A blocked disk drain gave no cause](disk-drain-examines-one-page.md)
- [A disk drain never ended after a lost file](disk-drain-hangs-after-lost-file.md)
- [A disk drain on 14 nodes could not move pieces](disk-drain-needs-fifteenth-node.md)
- [A disk drain waited for the quarantine](disk-drain-waits-for-quarantine.md)
- [A path selected an absent disk](disk-path-selects-absent-disk.md)
- [A drain can use most of a reserve](drain-uses-whole-reserve.md)
- [A drain waited forever for a spare replica](drain-waits-on-spare.md)
- [A decode that always failed prevented a salvage](failing-decode-prevents-salvage.md)
- [The survivors of a stripe kept one copy](five-dead-nodes-survivors-single-copy.md)
- [A fourth replica was never dropped](fourth-replica-remains.md)
- [fsck called a healthy object broken](fsck-false-broken-object.md)
- [fsck called readable objects unreadable](fsck-false-unreadable-object.md)
- [`fsck` was silent for minutes](fsck-silent-with-broken-objects.md)
- [Guards were off just after a metadata failover](guards-off-after-writer-change.md)
- [A maintenance left blocks on one replica](k13-maintenance-leaves-one-replica.md)
- [A capacity above the file system's size stopped repair](large-capacity-stops-repair.md)
- [A leader without a route to the nodes repaired nothing](leader-cut-off-from-nodes.md)
- [Older stripes were not repaired after `max_pieces_per_rack` was lowered](lower-rack-limit-stops-repair.md)
- [A stripe did not take back its intact pieces](lowered-limit-blocks-adoption.md)
- [`maintenance start` counted a voter that was cut off](maintenance-counts-isolated-voter.md)
- [Stripes were committed onto racks in maintenance](maintenance-during-job-unreadable.md)
- [A maintenance failed a PUT in flight](maintenance-fails-put-in-flight.md)
- [`maintenance start` ignored a voter that was down](maintenance-ignores-down-voter.md)
- [A PUT failed when its nodes were switched off for maintenance](maintenance-stop-fails-put.md)
- [Holders that could not send blocked the repair of a piece](piece-repair-keeps-unreachable-source.md)
- [Last replicas on a read-only disk were never copied](read-only-disk-is-no-repair-source.md)
- [Repair exceeded max_pieces_per_rack](repair-exceeds-rack-limit.md)
- [A full cluster could not archive after repair](repair-exhausts-reserve.md)
- [A holder that could not send blocked repair](repair-source-never-changes.md)
- [Repair dropped the copies of a node that had just returned](returned-node-counts-as-lost.md)
- [Corruption at different offsets of all copies was never repaired](scattered-corruption.md)
- [One absent disk stopped its node's scrub](scrub-skips-healthy-disks.md)
- [Every repair onto a slow disk timed out](slow-destination-disk-times-out.md)
- [Decodes keep reading slow holders](timeout-keeps-slow-source.md)
- [Blocks that could not be salvaged stopped all other repair](unsalvageable-blocks-starve-repair.md)
- [A replica that could not be sent prevented a salvage](unsendable-replica-prevents-salvage.md)

## Compaction and deletes

- [A replaced file that could not be examined was never deleted](conditional-delete-of-broken-file.md)
- [A restart forgot the deletes of an absent disk](deferred-deletes-lost-at-restart.md)
- [A node that was drained while down kept its files](drained-node-keeps-deleted-files.md)
- [One hung disk stopped all compaction for minutes](hung-disk-stops-compaction.md)
- [A repeated append outlived `max_deleted_age`](k20-repeated-append-outlives-delete.md)
- [Deletes missed a disk that had just been swapped](k25-swap-under-running-node.md)
- [A power loss revived deleted files](power-loss-revives-deleted-files.md)
- [A copy on a read-only disk blocked compaction](read-only-copy-blocks-compaction.md)
- [A node's restart sent deleted objects to the quarantine](restart-keeps-deleted-objects.md)
- [Deleted bytes stayed on a slow node](slow-node-stops-compaction.md)
- [A file that was deleted while its disk hung stayed for an hour](stalled-disk-keeps-deleted-file.md)
- [Compaction kept copying from a holder that could not send](unsendable-piece-blocks-compaction.md)

## Nodes and disks

- [A mistyped `disk add` could not be undone](disk-add-cannot-be-undone.md)
- [Other users could list a disk's directory](disk-directory-readable-by-others.md)
- [A node did not start without its first disk](failed-first-disk-stops-node.md)
- [A failed disk that was full never returned](failed-full-disk-never-returns.md)
- [A disk's identity was written to its empty mount point](identity-written-to-mount-point.md)
- [One node's requests had unbounded cost](node-inflates-copy-list.md)
- [One node's certificate froze deletes](node-invents-history-mark.md)
- [One node's certificate set every rack's uplink](node-lowers-rack-rate.md)
- [A PUT got "disk is full" although each node had a disk with room](node-picks-disk-without-room.md)
- [One node's registration kept gateways from starting](node-registration-stops-gateways.md)
- [One node's certificate took every node's lease](node-renews-other-leases.md)
- [One node's offer replaced a block](node-replaces-block.md)
- [`disk replace` gave up an intact disk that was opening](replace-accepts-opening-disk.md)
- [A hung disk's replacement was never probed](replace-of-hung-disk-needs-restart.md)
- [A swap lost the path of an added disk](swapped-added-disk-is-lost.md)
- [A node that had never registered could freeze deletes at will](unregistered-node-freezes-deletes.md)

## Metadata replication

- [A backup without its objects reported success](backup-damaged-manifest.md)
- [A backup kept an unreachable writer from resigning](backup-keeps-unreachable-writer.md)
- [A hung disk blocked recovery and force-recover](cold-start-hung-voter.md)
- [One slow disk blocked a cold start](cold-start-slow-voter.md)
- [A voter whose etcd exited at its start paused writes](etcd-start-failure-pauses-writes.md)
- [One voter's gap spread to another, and piece files were deleted](gap-spreads-and-deletes-files.md)
- [A hung disk on the writer stopped all PUTs](hung-writer-disk.md)
- [A corrupt table on the writer kept an empty voter out](k27-corrupt-table-on-writer.md)
- [A voter that booted late cost acknowledged writes](k9-late-voter.md)
- [A follower with a lossy link stalled reads and writes](lossy-voter-stalls-reads.md)
- [A damaged MANIFEST tail left a voter with a gap in its state](manifest-tail-gap.md)
- [An intact database was refused because only its state had been flushed](state-flushed-without-the-log.md)
- [A flipped bit in MEMBER deleted an intact database](member-bit-flip-deletes-database.md)
- [A voter never rejoined while the writer could not connect to it](one-way-writer-refuses-rejoins.md)
- [Reads waited for an entry that could not be acknowledged](reads-stall-on-uncommitted-entry.md)
- [Reads pause if one voter is down and two are cut off from the writer](reads-stall-with-one-voter-down.md)
- [A rejoin just after a takeover stalled reads](rejoin-after-takeover-stalls-reads.md)
- [A rejoin backoff prolonged an outage](rejoin-backoff-outage.md)
- [A voter in a crash loop paused writes](restarting-voter-stops-writes.md)
- [A voter change that was reverted during an upgrade formed two quorums](reverted-voter-change-loses-writes.md)
- [A slow start of etcd stopped writes](slow-etcd-start.md)
- [Two voters that the writer could not connect to never rejoined](two-rejoins-reset-refusal-count.md)
- [Two unreachable voters handed the writer's role to each other](unreachable-writers-alternate.md)
- [A voter with the latest log and no etcd blocked every generation](unusable-source-blocks-generations.md)
- [An added voter of an earlier release formed a second quorum (partly open)](upgrade-added-voter-of-old-release.md)
- [Replacing a voter during an upgrade could lose writes](voter-change-during-upgrade.md)
- [Replacing a voter in the topology lost writes](voter-change-loses-writes.md)
- [A zeroed sector in the write-ahead log left a gap](wal-stale-sector-gap.md)
- [A writer that only voters reached stopped all PUTs](writer-cut-off-from-clients.md)
- [A writer cut off from the nodes stopped all PUTs](writer-partly-cut-off.md)

## Restores and rollbacks

- [Abandoned DeleteObjects requests locked a gateway](abandoned-conditional-deletes.md)
- [A gateway of 0.2.0 expired a completed upload after a restore](abort-after-restore-skips-quarantine.md)
- [A lost node that the backup lacks blocked the unfreeze](added-node-lost-blocks-unfreeze.md)
- [The archiver aborted when a restore removed nodes](archiver-aborts-after-restore.md)
- [A drain could not be cancelled after a second recovery](cancel-after-second-recovery-blocks-s3.md)
- [A drain that was cancelled during a freeze kept S3 down](cancelled-drain-blocks-s3.md)
- [An old copy of a machine displaced the running node after a second restore](clone-displaces-node-after-restores.md)
- [A completion published a part that no longer existed](completion-publishes-lost-parts.md)
- [The removal of a block dropped appends that a restore had lost](deleted-block-drops-lost-appends.md)
- [A voter that root had restored did not start](deploy-leaves-restored-voter-unreadable.md)
- [`drain` before `fsck` released nodes with the only files of objects](drain-before-fsck-loses-objects.md)
- [Nodes that were drained during a freeze let a revoked key work](drain-during-freeze-revives-key.md)
- [`drain` failed just after a restore](drain-during-second-recovery.md)
- [`drain` hung without a cause after a restore](drain-hangs-after-restore.md)
- [A node that was drained after a restore could not return](drained-forgotten-node-cannot-return.md)
- [fsck skipped nodes that the backup had as drained](drained-in-backup-not-checked.md)
- [fsck ignored the compacted files of nodes that had been declared lost](drained-node-proposal-ignored.md)
- [Nodes that were drained since the backup let a revoked key work](drained-nodes-revive-revoked-key.md)
- [A drained disk adopted replicas after a restore](drained_disk_adopts_copies.md)
- [An early `set-share` dropped the other overrides](early-set-share-drops-override.md)
- [An epoch repeated after a restore](epoch-repeats-after-restore.md)
- [A node accepted another node's disk that had its ID](equal-node-id-accepts-foreign-disk.md)
- [Upload expiry left archived parts without redundancy](expiry-deletes-parities.md)
- [A full cluster did not take back intact copies](full-cluster-blocks-adoption.md)
- [Two rare orders still let a stale node end the wait for revocations (partly open)](holder-state-in-memory-revives-key.md)
- [An intact part was refused after a restore](intact-part-refused-after-restore.md)
- [A brief I/O error deleted files that the quarantine had to keep](io-error-skips-quarantine.md)
- [A job that ran through a restore called live blocks deleted](job-through-restore-reports-deleted.md)
- [A restore could not use the parities of 0.1.0](k1-old-parity-without-manifest.md)
- [Files of open writes skipped the quarantine](k10-rollback-skips-quarantine.md)
- [A restore revived revoked keys](k12-restore-revives-revoked-key.md)
- [A new node accepted another node's disk of 0.1.0](k24-foreign-format-1-disk.md)
- [The unfreeze ignored disks that no record names](k24-node-without-earlier-disks.md)
- [The restore of a second backup refused a node](later-backup-refuses-node.md)
- [Files of open writes skipped the quarantine after a return to memory snapshots](memory-snapshot-skips-quarantine.md)
- [A node's certificate forged policy records](node-forges-policy.md)
- [A node lost during the unfreeze lost objects](node-lost-during-unfreeze-wait.md)
- [A rolled-back disk overrode a later recorded rack](old-disk-overrides-rack.md)
- [A paused leader deleted live replicas after a restore](paused-leader-deletes-after-restore.md)
- [Reads in flight were answered from an empty replacement cluster](pending-reads-pass-gateway-gate.md)
- [The quarantine of an expired write ran during the freeze](quarantine-runs-during-freeze.md)
- [After a restore, a node whose drain was cancelled could change racks](reactivated-node-changes-rack.md)
- [A write-protected backup could not be restored](read-only-backup-refused.md)
- [Compaction dropped appends that a restore had lost](refused-append-skips-quarantine.md)
- [A disk that was replaced before a restore retired the disk in use](replaced-disk-retires-successor.md)
- [Uploading a part again after a restore deleted a completed object's files](replaced-part-skips-quarantine.md)
- [S3 answered 404 from an empty cluster after the loss of all voters](replaced-voters-serve-empty-cluster.md)
- [A node that restarts between its drain and the cancellation does not count (open)](restart-before-cancel-blocks-s3.md)
- [A restore dropped share overrides](restore-drops-share-override.md)
- [A restore refused a node that had changed racks](restore-refuses-moved-node.md)
- [No key could be created after 10,000 rotations](revoked-keys-fill-table.md)
- [After an undetected rollback, upload expiry deletes a completed object](rollback-expires-completed-upload.md)
- [A running gateway deleted a block whose commit a restore had lost](running-gateway-skips-quarantine.md)
- [`fsck` took a draining node that had run through the restore as lost](running-node-drain-ends-freeze.md)
- [A second recovery froze deletes after `fsck` had ended the freeze](second-recovery-after-fsck.md)
- [Two restores in a row left S3 waiting for nodes that ran](second-restore-blocks-s3.md)
- [After a second restore, added disks stayed unrecorded](second-restore-forgets-added-disks.md)
- [A second restore brought a revoked key back for good](second-restore-revives-revoked-key.md)
- [A second policy secret dropped revocations](second-secret-drops-revocation.md)
- [A gateway kept its node IDs through a restore](stale-node-ids-after-restore.md)
- [Nodes without a revocation ended the wait for it](stale-node-quorum-revives-key.md)
- [A node that had missed a revocation revived the key](stale-node-revives-revoked-key.md)
- [A tombstoned replica kept compacted objects unreadable after a restore](stale-replica-blocks-replacement.md)
- [After a restore, an undrained node can change racks](undrained-node-changes-rack.md)
- [The unfreeze did not start the quarantine of orphans](unfreeze-keeps-orphans.md)
- [A quick fsck after a restore brought a revoked key back for seconds](unfreeze-revives-revoked-key.md)
- [Upload expiry deleted an object whose completion a restore had lost](upload-expiry-skips-quarantine.md)
- [A voter's restart between a drain and its cancellation keeps the node from counting (open)](voter-restart-before-cancel-blocks-s3.md)

## Deployment, upgrades and monitoring

- [A waiting PUT of a 0.1.0 gateway overwrote a later one](abandoned-old-put-commits-late.md)
- [A stalled log reader hung the gateway](blocked-stderr.md)
- [`cluster up --host` failed host by host](cluster-up-host-by-host.md)
- [Nodes in containers of one machine are not refused](containers-share-a-machine.md)
- [The deployment failed beside a busy node](deploy-chown.md)
- [Units waited for mounts that do not exist](deploy-mount-units.md)
- [An early gateway put three replicas in one rack](early-gateway-writes-one-rack.md)
- [A node that was upgraded before the metas never confirmed a PUT's files](early-node-never-confirms.md)
- [`key create --description= --read-only` created a key that can write](empty-option-consumes-next-argument.md)
- [`set-share 90% --rack ""` raised the cap of every link](empty-option-widens-scope.md)
- [etcd listened on every address](etcd-listens-on-all-addresses.md)
- [An expired certificate gave no error](expired-certificate-unreported.md)
- [A gateway that could serve nothing called itself healthy](gateway-healthy-without-metadata.md)
- [64 idle connections blocked `/health`](health-blocked-by-idle-connections.md)
- [Some forms of `host` were unreachable](host-forms-unreachable.md)
- [A role listened only on loopback](host-resolves-to-loopback.md)
- [`init` ignored a key that did not match its certificate](init-ignores-mismatched-key.md)
- [`init` kept a certificate that had only the name with a final dot](init-keeps-dotted-certificate.md)
- [`status` called running nodes down after a failover](k17-status-after-writer-change.md)
- [An archiver of 0.1.0 reported healthy copies as damaged](k2-old-archiver-damages-open-blocks.md)
- [Upgraded nodes served nothing under a writer of 0.1.0](k26-node-under-old-writer.md)
- [Archivers that were upgraded first stored no manifests](manifests-never-stored.md)
- [`key create --description --read-only` created a key that can write](missing-value-consumes-option.md)
- [A cluster of one machine listened on all addresses](one-machine-listens-on-all-addresses.md)
- [Commands exited with 0 although their output was lost](output-failure-exits-zero.md)
- [Voters with a zero-padded or short IPv4 `host` elected no writer](padded-ipv4-host.md)
- [An old voter's refused proposals paused all writes](refused-old-voter-pauses-writes.md)
- [A waiting PUT of a 0.1.0 gateway can follow a DELETE of its new key (open)](repeated-commit-after-delete.md)
- [A slow reader of the log stalled the gateway](slow-log-reader.md)
- [A name whose preferred address was stale was neither served nor reached](stale-address-blocks-host.md)
- [A stalled terminal hung the gateway](stalled-terminal.md)
- [`status` counted dead nodes' space](status-counts-dead-space.md)
- [The status page was wrong without a quorum](status-page-without-quorum.md)
- [An early archiver made objects unreadable through a gateway of 0.1.0](upgrade-early-archiver-breaks-old-gateway.md)
- [An early gateway aborted the voters of 0.1.0](upgrade-early-gateway-aborts-old-voters.md)
- [A healthy gateway failed empty PUTs under a writer of 0.1.0](upgrade-early-gateway-fails-empty-puts.md)
- [PUTs failed during a rolling upgrade](upgrade-fails-puts.md)
- [An upgraded node forgot its history mark](upgrade-forgets-history-mark.md)
- [A new writer raised the format beside a paused gateway of 0.1.0](upgrade-format-raised-beside-old-gateway.md)
- [A leader of 0.1.0 cannot repair onto a replaced disk (open)](upgrade-old-leader-cannot-repair-replaced-disk.md)
- [Setting `test_stand_in` broke the running 0.1.0](upgrade-step-2-breaks-old-release.md)
- [Read replicas hid dead voters from the alert](voter-alert-hidden-by-read-replicas.md)
- [A gateway with a key of another type was healthy and served nobody](wrong-key-type-passes-health.md)

## Tests and the lab

- [A test drained nodes before their marks began another recovery](drain-precedes-later-recovery-in-test.md)
- [The published read p99 of lab-cpu-bound was from an older version](k14-cpu-bound-figure.md)
- [lab-losses-slow 9502 failed with orphans, and once with 503s](k3-lab-losses-slow.md)
- [One GET of a lab run ended without a response](lab-reuses-idle-connection.md)
- [A restore test read a compacted block before the documented drain](restore-test-loses-two-holders.md)
- [The simulation required a stripe that frees no space](simulation-counts-skipped-stripe.md)
- [Three tests raced with the product's recovery](tests-that-raced-with-recovery.md)
- [The check of a rolling upgrade refused a documented truncation](upgrade-check-truncated-get.md)
