# Some forms of `host` were unreachable

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** voters whose `host` was `2001:0db8::0001` or ended in a dot never elected a writer. With a name that has an A and an
AAAA record, every role listened on one address, and an IPv4 client reached nothing.

**Cause:** a voter passed `host` unchanged as the TLS name of its etcd. gRPC compares an IP address as text, and etcd refuses a
server name with a final dot. Listeners and `Connect` used only the resolver's first result.

**Fix:** the TLS name is the canonical address, or the name without the dot. The configured text is unchanged, so the voter set
and existing certificates stay valid. New certificates also have the name without the dot, which S3 clients verify. Every TCP
listener, etcd's included, binds the first address as before and each other one that it can. `Connect` tries all of them.

**Failed attempt:** giving the other addresses the whole remaining timeout turned the refusal of a stopped process into a timeout if
one of them dropped packets. Each now gets 100 ms.

**Cost:** a process is reachable on more of its name's addresses. A first address that drops packets still uses the whole connect
timeout. Read notices (UDP) still use one address per node, so they are lost between nodes that prefer different ones. Time: unmeasured.

**Tests:** `tests/regression/operations/deployment/test_host_forms_unreachable.py`; `src/net/resolver_test.cc`.
