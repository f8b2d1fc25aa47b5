# Nodes in containers of one machine are not refused

**Found by:** a review of the documents.

**How it showed:** Two nodes in separate network namespaces start without `test_stand_in`.

**Cause:** The machine lock is an abstract socket, which belongs to one network namespace.

**Fix:** None; still open. Containers share no file or socket, so the metadata would have to compare the kernel's boot
ID at registration. That would stop released clusters in containers in the middle of a rolling upgrade, and the lab's
clusters too, and it would still miss virtual machines of one host. The manual now says what is detected.

**Cost:** None.

**Tests:** `tests/regression/test_containers_share_a_machine.py`, an expected failure.
