# Who owns the share

## Problem

Each node declared `link_share` from its own configuration when it registered, and a rack's share was that of its latest
registration. Lowering the share from 0.3 to 0.05 and restarting everything but the nodes left archival at 3.5 times the new
cap. `repair_share` came from the archiver, but a standby kept the value from its start. A lower `set-share` took effect only
after its metadata write, and the command waited 5 s for each hung archiver that it tried first.

## Options

| Owner | Verdict |
|---|---|
| The lower of the node's and the archiver's value | Safe, but raising a share would need 2,400 restarts, and there would still be two owners. |
| A metadata record that only `set-share` writes | The configuration key would be ignored after the first start, which is the same trap. |
| The leader polls its file | A half-written file without its `[archive]` table is valid, and means 0.3. |
| **The leader reads its file when it takes over** | Chosen. Restarting the leader is enough, even if the standby is months old. |

Nodes still declare a share. It bounds a rack that the leader's file does not list yet, and older archivers read it during a
rolling upgrade.

While a `set-share` is not yet stored, each link has the lowest of its shares before and after every queued change. Commands go
to all archivers at once.

## The audit run drops-pause 9827

Its file was not kept. `scenarios/audit-drops-pause.toml` is rebuilt from [audit.md](audit.md): the seed, dictated stripes at a
share of 0.6, eight drops to 0.004-0.024 that are 9 s apart, and a pause of the leader of 1 or 1.2 s after each. The racks and
the load are those of `stripeline-lab generate`, and the length of a drop (5 s) is a guess. The check is unchanged: 2 s from the
start of the command.
