# Lifecycle rules

## Problem

One `[nightly]` rule served the whole cluster, and nothing expired. Julebrook has 40 billion objects, so a daily pass over them, which
is how Ceph and MinIO expire, is out: a replica lists 356,000 keys/s, or 31 hours a pass. Expiration is also the first deletion that no
client asks for, so a wrong clock or a stale rule would destroy data.

## Finding what is due

Only the chosen design was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| A pass over each rule's prefix | Costs what exists. |
| The write-order index of blocks | Holds only replicated blocks, and a block does not name its objects. |
| An index for each rule, by modification time | A shorter rule needs no backfill. But nested prefixes and size filters need several entries for an object, a removed rule needs a cleanup pass, and the heads of all indexes need a second queue. |
| **One queue for each group, by due time, whose entries are hints** | Chosen. One entry for an object under a rule, and one cursor. Uploads and retained objects use the same queue. |

The entry decides nothing: the transaction that removes a record reads it, and the bucket's current rules, again. So an overwrite, a
longer, disabled or removed rule, and a move to another group need no cleanup to be safe. A stale entry is dropped or postponed when it is due.
Only a new or shorter rule needs a backfill, of its prefix. The group starts it in the transaction that changes its copy of the bucket, by
comparing the rules with those of its last backfill.

Within one midnight the entries are in write order, so the frames of a block are released together.

A bucket without rules pays nothing on a PUT: the transaction already read the bucket's record for each write, and now reads it once. A
lookup has one more point read, of a key that exists only for buckets with rules. That is the price of `x-amz-expiration`. The alternative,
the gateway's cache of buckets, makes the first GET of each minute to a quiet bucket wait for a poll, so only buckets with rules use it.

## Not removing what is not due

| Danger | Guard |
|---|---|
| A group lags behind a removed rule | The change is acknowledged only once every group has it, and a group that has not reached the root for 2 s expires nothing. |
| A restore brings a removed rule back | The rules carry the root's recovery number, and remove nothing under another until `lifecycle resume` or a new PUT. Waiting for `metadata confirm` would not do: S3 is suspended until then, so nobody could correct the rule first. Waiting for a quarantine would only delay the loss. |
| A restore has lost an update or an undelete | For one quarantine the released files are kept, as those of restored parts are, and uploads are not aborted. |
| One or two voters have a wrong clock | [Cluster time](cluster-time.md). |
| All clocks step ahead | The expiration clock. It advances by the writer's monotonic clock, and follows cluster time at a tenth of that rate. A step of a year that lasts an hour makes removals 6 minutes early. |
| All clocks step back, so that new objects look old afterwards | An object's age starts at the later of the two clocks. |

A step cannot be told from an outage, so a cluster that was off for a day expires late, and is on time again after ten days or
`lifecycle sync-clock`. Accepting any step that has lasted a day was the alternative: it ends the delay sooner, but then removes everything at once.
Differences under a minute are closed at once, because each change of the writer loses a few seconds.

### Before the first rule

The clock used to start with the first rule or retention, and so trusted the time of that moment. With all clocks a year ahead, that rule expired everything. With all a year behind, objects got old
times without an age origin, even long before any rule.

| Option | Verdict |
|---|---|
| Start at the latest time in the store, such as the last write | One write under the wrong clock defeats it |
| Count no age from before the rule | Sound, but a rule would then take 30 days to expire year-old objects, unlike in S3 |
| Refuse a rule whose request's `x-amz-date` disagrees | Signatures do so already, and the client may have the same time server |
| **Run the clock from a group's creation or upgrade** | Chosen. Each group commits one small transaction a second, and an outage before the first rule now delays it too. |

Three unit tests step the clock before the first rule or retention. `status` has an `Expiration` line for a lagging clock, if any bucket depends on it, and for suspended rules.

Not guarded: a rollback that nobody detects, and clocks that are wrong at the creation or upgrade itself. The cluster then has no other evidence, so no test can expect anything better.

## Transitions

The groups match blocks against their own copy of the rules, so neither the job's record nor a request grows with the number of buckets. The
archiver only finds the youngest cutoff, at which the scan of the write-order index ends. That scan also passes the replicated blocks of buckets
without rules. `[nightly]` and the rules are a union: `unread_for` does not hold back a rule, which would then not be honored in full.

Without `[nightly]` a rule would never act, so one job runs each UTC day while a rule exists and an old block does. A size filter on a transition is
refused, because small objects share blocks. Uploads under a transition rule get blocks of their own; older mixed blocks are archived whole.

## Shares by day and night

`[nightly] link_share` replaces the configured share within the window, and `set-share` still wins over both. A lower share takes up to 2 s to
reach every sender, so each link gets the lower of its two shares 5 s before a boundary.

## Measurements

`benchmarks/lifecycle.py`: objects of 256 bytes in one group of five voters on loopback, while one customer overwrites and reads a key of another
bucket. The machine's 32 cores had a load of 65 to 120 from other work throughout, so these are upper bounds, from one or two runs.

| Phase | 1,000 objects, s | A million, s | The customer's p99 beside a million: PUT; GET, ms |
|---|---|---|---|
| No rule, or nothing due | | | 28 to 50; 8 to 12 |
| Backfill | 0.6 | 27, 35 | 59, 99; 15, 16 |
| Backfill, expire and retain | 4.3, of which 3 are the delay below | 177 | 70; 17 |
| Undelete | 0.18 | 124 | 54; 14 |
| Expire and release, from the writer's log | | 7,400 to 11,300 objects/s | 50; 13 |

One step is in flight at a time, and it yields to customers' transactions, so the rate is 256 records for each dry run and commit: 25 to 40 ms here.
The writer's profile was flat. More steps in flight would be faster, at the customers' expense, and each further group adds its own rate.
Steps of 128 gave 4,900 and 5,600 objects/s at 200,000 objects, backfill included; that is too noisy to say what 256 gained.

With `s3_benchmark` and 64 connections, three alternating runs: 2,260 to 2,700 PUTs/s without a rule, 2,290 to 2,740 with one, and 1,750 to 2,330 with
1,000, which each transaction parses. GETs/s were 7,280 to 9,550, 6,280 to 6,670, and 4,500 to 6,580. The metadata's CPU time for a GET did not differ.

**The first run with a million objects found a bug.** Nothing expired for 145 s, the time that the upload had taken. The writer counted its monotonic time
from when it became the writer, so its first step put a new clock ahead by its uptime. That delayed expiration, and used up the guard against a
wrong clock. Tests had missed it, because a difference under a minute is closed at once.

In `fault_simulation --lifecycle`, 260 schedules at 497c8c39, 60 of them with moving slots, expired 17,000 objects and undeleted 11,000 without a
violation. Without the second look at a record's deadline, three of four schedules fail. Rollbacks are covered only by unit and multi-process tests.

## ceph/s3-tests

Of the 48 tests with `lifecycle` in their name or marks, 21 pass: 19 with `lifecycle_day = "4s"`, and the two of the header, which count real days, with the
default. 12 skip themselves for lack of further storage classes. 15 need versioning or tags. One of those only stores a `NoncurrentVersionExpiration`,
which S3 accepts on an unversioned bucket. It is refused here, because its author would expect it to keep, or to end, what the retention keeps.

`test_lifecycle_expiration_date` lists its objects right after it has stored a rule with a past date. Such records are queued 3 s ahead, which also lets
every gateway announce the expiration first.
