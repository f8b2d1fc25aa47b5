# Overload that outlasts its cause

## Problem

3,000 clients with a 500 ms timeout and a retry after 50 ms make 600 requests a second. Once all of them have timed out,
they offer 5,400 a second, each on a new connection. The gateway served every request in order of arrival and to its end,
so every answer came too late and the clients never left their retry loops.

`benchmarks/overload.py` reproduces it: 256 KiB GETs, a running archival job, the whole cluster on four cores, and a pause
of 10 s. The figures are single runs on a machine that also did other work.

## Options

| Gateway | After a pause of the gateway | After a pause of all metas |
|---|---|---|
| 683996b | 0 requests/s for the remaining 20 s | 0 to 15 a second |
| Drops requests whose client has left; retry budget towards `meta` | 151, then 0 to 11 | 0 |
| The same, with an adaptive limit and a newest-first queue (chosen) | 1,178 in the first second, then 600 | 90% in the fourth second |

The first guess was that dropping abandoned requests would be enough. It gains nothing by itself: a request is fresh when
it starts and is abandoned while it shares the cores with 3,000 others. The number in progress has to be bounded.

A fixed bound was rejected without a run. A gateway that reads through slow uplinks needs a thousand requests in progress,
and one that is short of CPU needs ten. A bound on latency needs the clients' timeout, which the gateway does not know. A
client that has left when its response is ready reveals exactly that timeout, so it is the signal: the limit shrinks by a
tenth for each, and grows by one for each answered request. Until a client leaves, nothing is limited.

A request stops counting after a second. Otherwise retries for one unreadable object would hold every slot for 15 s.

The retry budget lets 32 queries and 32 transactions of one event loop repeat their request at a time. It was not measured
by itself. It removes the term that grew with the backlog: every waiting call used to repeat its request every 150 ms.

On one or two cores this was not enough; see [retry-overload.md](bugs/retry-overload.md).
