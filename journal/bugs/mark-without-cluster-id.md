# The marks of a new cluster lacked its ID

`test_node_lowers_rack_rate.py` failed once in CI: it reads the cluster's ID from a heartbeat's mark, which had none. A replica learns the ID of a new cluster at its next
housekeeping, and the writer keeps its mark until the next entry. The test's cluster had started within 150 ms of its first entry, and was then idle. The cause was found by reading
the code and the logs, and was not reproduced. The mark now takes the ID from the same snapshot as its index.
