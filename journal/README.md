# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. An entry describes the code
of its time; [docs/](../docs) describes today's, and links to the sections that hold its exact rules. The notes on single bugs have [their own index](bugs/README.md).

## The main job and its limits

- [Where the time goes: the main job on 2,400 nodes](time-table.md)
- [What stands between the system and its limits](distance-to-limits.md)
- [The baseline](baseline.md)
- [Figures that were not measured again](earlier-figures.md)
- [Archiver scale](archiver-scale.md)
- [What breaks first at four times the size](headroom.md)
- [Runs on separate machines](separate-machines.md)
- [The last percent on equal blocks](steady-state.md)
- [Time lost to faults](fault-time.md)
- [Overload that outlasts its cause](overload.md)
- [What the fixes since 0.2.0 cost](cost-of-fixes.md)
- [Filling the links of 2,400 nodes](full-size-job.md)
- [Showing where a job's time went](job-report.md)
- [When the machines limit a job](busy-machines.md)
- [Traffic that the system handles badly](hard-traffic.md)

## Planning

- [Stripe building](stripe-building.md)
- [Plan format](plan-format.md)
- [Pricing](pricing.md)
- [Kept replicas](kept-replicas.md)
- [Recombination](recombination.md)
- [Planning with disks](planning-with-disks.md)
- [Selecting by prefix without listing objects](prefix-selection.md)

## Scheduling and the model

- [One scheduler](scheduler-design.md)
- [Admission and rates](scheduling.md)
- [Grants: what a link is charged for](grants.md)
- [Who owns the share](share-owner.md)
- [Control traffic](control-traffic.md)
- [The model](model.md)
- [A night of 75 million blocks in the model](model-shards.md)
- [Slow machines](slow-machines.md)
- [Forecasting a whole night from a sample](forecast-sampling.md)
- [A year in the model](timeline.md)
- [Days until full, and the oldest deleted byte](space-trend.md)

## Flows, leases and commits

- [The executor](executor.md)
- [Pacing](pacing.md)
- [Leases](leases.md)
- [Fingerprint](fingerprint.md)
- [Commit protocol: the archiver's side](commit-protocol.md)
- [Deletes during an archival attempt](deletes-during-archival.md)
- [Keeping the grant on a real network](flow-window.md)
- [Stalls](stalls.md)

## Gateways

- [Read path and hedging](read-path.md)
- [Write path](write-path.md)
- [Customer writes on slow links](write-window.md)
- [Packing at write time](packing.md)
- [Popular archived objects](popular-archived-objects.md)
- [S3 performance](s3-performance.md)
- [What the gateway assumes about S3](s3-assumptions.md)
- [One view and one connection pool in a gateway](gateway-shared-state.md)
- [Why blocks were short](full-blocks.md)
- [Blocks that quiet buckets share](shared-blocks.md)
- [Packers in the workers](worker-packers.md)
- [Migration: archival without a job](migration.md)
- [The read tail on stalling machines](read-tail.md)
- [Read latency beside a job on 2,400 nodes](reads-at-full-size.md)
- [Batched lookups, and the cost of a request](batched-lookups.md)
- [Bucket settings and delivery to browsers](public-delivery.md)
- [Usage by bucket](bucket-usage.md)
- [S3 beside SeaweedFS and MinIO](s3-peers.md)

## Nodes and disks

- [Piece files](piece-format.md)
- [The disk queue](disk-queue.md)
- [Disks that fail, hang or are slow](disk-health.md)
- [The released product on emulated hard disks](emulated-disks.md)
- [Buffers from disk to socket](buffers.md)
- [A node's threads](node-threads.md)

## Repair and space

- [Repair and compaction](repair.md)
- [Repair delay, maintenance and rebalancing](repair-delay.md)
- [Compaction](compaction.md)
- [Slot reuse, merged blocks and the order of compaction](slot-reuse.md)
- [Stripes that die together](stripes-by-bucket.md)
- [Layouts that are cheap to repair](repair-layouts.md)
- [Slow racks hold their share](slow-rack-fill.md)
- [Draining by decoding](drain-by-decoding.md)
- [Hot replicas](hot-replicas.md)
- [The damage table](damage-table.md)
- [Urgent repair uses the links](urgent-repair.md)
- [Reconcile by digests](inventory-digests.md)
- [fsck and the scrub on all disks, and the end of a freeze](parallel-fsck.md)

## Metadata

- [The metadata log](metadata-log.md)
- [The metadata guard](metadata-guard.md)
- [Metadata records](metadata-records.md)
- [Metadata at 10 and 100 million block records](metadata-scale.md)
- [A voter on a full disk, on corrupt tables and on another etcd](metadata-host-faults.md)
- [Cluster time](cluster-time.md)
- [Lifecycle rules](lifecycle-rules.md)
- [Undelete](undelete.md)
- [Metadata groups: the protocol](metadata-groups.md)
- [Membership](membership.md)
- [Last-read times](last-read-times.md)
- [Moving hash slots while serving](moving-slots.md)
- [Operations across metadata groups](operations-across-groups.md)
- [The gateway and metadata groups](gateway-groups.md)
- [One job over all metadata groups](jobs-across-groups.md)
- [Eight metadata groups against one](scaling-of-groups.md)
- [Growth while serving: clients and operators](growth-while-serving.md)
- [One metadata group: reads beside writes](reads-beside-writes.md)
- [One metadata group under sustained writes](metadata-at-size.md)

## Restores and deletion

- [Noticing that the metadata has gone back in time](metadata-history.md)
- [Which cluster a metadata directory belongs to](metadata-identity.md)
- [Stripes that were committed after a backup](restore-of-later-stripes.md)
- [One rule for deleting a file](deletion-rule.md)
- [Revoked keys and lowered shares after a recovery](policy-suspension.md)

## Platform

- [RPC and the process model](rpc-and-process-model.md)
- [Allocator](allocator.md)
- [Peers and machines](identity-of-peers.md)
- [What the storage code assumes about its dependencies](dependency-assumptions.md)
- [Safe defaults](safe-defaults.md)
- [A machine with nothing installed, and one with two cores](clean-machine.md)
- [One protocol version](protocol-version.md)
- [TLS records with vector AES](tls-records.md)

## Testing

- [Deterministic simulation](deterministic-simulation.md)
- [How the lab measures](lab-measurement.md)
- [What fault runs in the lab found](fault-findings.md)
- [The features of 0.3.0 together, under faults](features-combined.md)
- [Audit of the promises](audit.md)
- [The promises of 0.3.0, and a check of each](promises.md)
- [The lab on 66 machines](full-size-lab.md)
- [A real night at full size](real-night.md)
- [The time of CI](ci-time.md)
- [Tests that fail by chance](chance-failures.md)
