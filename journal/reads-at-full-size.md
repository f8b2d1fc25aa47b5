# Read latency beside a job on 2,400 nodes

## Question

A job raises the p99 of reads 2.4 to 2.7 times, against a goal of 1.2 ([time-table.md](time-table.md)). Each gateway shared eight cores with 40 nodes and a network tunnel.
How much of that rise is the machines', and how much the product's? Only separate machines show it: the 66 of the main job, and ten with only a gateway and its client.
Plain TCP at the job's rate, and busy loops with its CPU time, serve as controls.
