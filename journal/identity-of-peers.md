# Peers and machines

A client accepted any certificate from the cluster's CA. With one node's host name resolving to another node, 66 of 500
acknowledged blocks had copies on two nodes.

| Option | Verdict |
|---|---|
| Check the host name against the certificate, as HTTPS does | Misses two processes on one host with swapped ports |
| Put the node's ID in every request | Every method needs the check, and the payload has been sent by then |
| Make the expected process's name part of the address, and check it after the handshake (chosen) | One check for RPCs and one for flows; nothing is sent to the wrong peer |

Comparing host strings finds two nodes on one machine only if both use the same name. So a node or voter also binds an
abstract Unix socket named after its cluster and role, which a second one on that machine cannot. A lock file needs a
directory that all of them share and can write, and survives a crash. Containers with their own network namespaces are
not detected; the lab relies on that.

## Directories and locks of a node

A node gives its configured directories mode 0700, and what it stores in any disk is private. A node without `disks` holds its
process lock in `data_directory` and in `node.locks/NAME` beside the configuration file, and starts if it can take either.

A copy of a machine does not displace a node that has started since the copy was made: it waits until that node is silent.

## Host names

- A process listens on each address of its name that its machine has at its start, except link-local ones.
- If the name's preferred address is a loopback one, it listens only on loopback. If the cluster has other machines, as with Debian's
  `/etc/hosts`, it listens on all addresses instead.
- Others try each address for 100 ms, then wait for the preferred one unless it has refused. A voter's stale address delays each start of
  etcd by seconds.
- A new voter's IPv4 address must be four decimal numbers without leading zeros.
