# A real night at full size

## The question for 71 machines

The job on 2,400 nodes has only run alone: one metadata group, equal objects, no writes and no faults, for 40 s. Does it stay within 1.5 times its bound, and
reads under 200 ms, over five minutes with 335,000 blocks in four groups, uploads, deletes, stalls, a lost rack, a partition and two failovers? Where does the time go?
One machine cannot answer: the batch needs 1 TB of memory, and a rehearsal on 11 racks has too few rack triples to reach even two times the bound.
`scenarios/machines-real-night.toml` is the smallest form that keeps the node count and at least 40,000 blocks in each group.
