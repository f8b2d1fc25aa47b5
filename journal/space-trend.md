# Days until full, and the oldest deleted byte

## The trend

`status` showed only total free space, and only Prometheus had a history. Uploads add three replicas all day and a night removes half of
that, so the growth between two arbitrary moments is wrong by several times.

| Option | Why, or why not |
|---|---|
| The leader's memory | Lost at each restart or failover |
| A regression over the last hours | Follows the daily cycle |
| **Hourly samples in the root group; compare with the same hour up to seven days ago** | Kept. `status` and a standby read it without a leader. |

The samples are one record in the table of scan progress: hourly for eight days, then daily for 90. That is at most 282 samples, or
about 0.5 MB for 250 racks, written once an hour. In a cluster's first day there is no whole cycle, so the output names its period, and the alert waits for a day.

The nodes' reports were the first source for the cluster's growth. A rack that is down would then look like a large delete, so the cluster's
figure comes from the space counters. A rack's comes from its nodes, with a silent one counted as their mean.

## The oldest deleted byte

Holes come from the first entry of compaction's index by age. For tombstones there were three options:

| Option | Cost |
|---|---|
| An index by time | A write and a delete more for each of a stripe's 20 spare replicas, where the metas limit the stripe rate |
| The earliest time for each node | A seek over recently deleted keys at each purge |
| **A time in the tombstone, and a bounded read of their table** | Kept. The table is nearly empty unless a node is down. |

The read takes at most 1,000 tombstones of a node, and one of each after 50,000. If it leaves any out, the answer says "at least".
A tombstone has the time of its block's first delete, so the age does not start again when a stripe is retired while a holder is down.
A tombstone without deleted bytes counts from its own time, because its objects may be deleted while it waits.

Not counted: holes of open blocks, which are sealed within ten minutes; quarantined files; and the time that an object was retained.

## The dashboard

Neither Debian nor conda-forge has Grafana, so the dashboard has **not been rendered**. Its 22 queries were evaluated by Prometheus 2.34, which scraped the targets of `init` for 18 nodes and two metadata groups: during a job, and with a node down.
Each returned series with the labels of its legend, and the counts and sizes agreed with `status`. All rules of `alerts.yml` evaluated without an error. Nothing had to change.
