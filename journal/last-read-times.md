# Last-read times

## Problem

Each gateway thread reported every block that it had read in 3 s, and each was a replicated write: nearly one for each GET of
replicated data. A crash or an overflow dropped reads silently. After a SIGKILL of the gateway, `--unread-for 7d` archived all 30
blocks that had just been read.

## How often to write

A read is stored with a time in the future, so the error is always toward "read", also for a replica of 0.2.1. The time is in the
block's record, which a lookup returns anyway: a gateway's own cache would miss on nearly every read among 300 gateways.

A fixed interval must be hours to save writes on 500 million blocks, which would break short thresholds on new data. So it is a
quarter of the block's age, up to 12 h. By calculation, a block that is read all the time costs about 50 writes in its first two days
and then two a day, in place of up to 28,800 a day for each gateway thread.

## Surviving a crash

| Option | Why not, or why |
|---|---|
| Store before answering the GET | Adds a commit to the first read of each block, and makes reads depend on the writer |
| After a gateway's crash, count every block as read | One crash among 300 gateways stops `--unread-for 7d` for a week |
| **The replica that serves the lookup reports it too** | No wait and no further database read. Only the loss of both within 3 s drops a read |

A lookup that ends in 304 or 412 therefore counts as a read. Counting every block as read remains the answer to an overflow, which
takes a million blocks with unreported reads in one process.

## Rates

They only rank the replicas to keep, so they live in the writer's memory, for the 800,000 most read blocks. The replica that selects
cold blocks asks for them, so an archiver of 0.2.1 still gets them. The effect of losing them in a failover is not measured.

## The rule in use

A block's record says until when it counts as read. A later read moves that time ahead of the present, by a quarter of the block's
age and at most 12 h; an earlier one writes nothing. Both the gateway and the replica that served its lookup report a read within
3 s, so the crash of either loses none. A process with unreported reads of over a million blocks reports that instead, and all
existing blocks then count as read.
