# A cluster of one machine listened on all addresses

**Found by:** an independent tester (a model), operator fixes.

**How it showed:** With a host name that resolves to 127.0.1.1, and a gateway on the machine's LAN address, 43 of 46
listeners bound the wildcard address.

**Cause:** The fix for [hosts that resolve to loopback](host-resolves-to-loopback.md) took every other address for
another machine.

**Fix:** An address of this machine no longer counts as one. Asking the kernel for a source address was tried first, and
another tester showed that it misses secondary addresses.

**Cost:** None.

**Tests:** `test_gateway_on_a_local_address_exposes_no_other_role`.
