# S3 answered 404 from an empty cluster after the loss of all voters

**Found by:** an independent tester (a model), operator tools.

**How it showed:** The five voters' machines were replaced and deployed, which a restore needs. They formed a new
cluster, and gateways answered NoSuchBucket for acknowledged objects.

**Cause:** The markers in `joined/` were lost with the machines. The nodes refused the new cluster, but gateways have no
stored identity.

**Fix:** While a cluster has no bucket and under half of its configured nodes have registered, `meta` answers gateways
with Unavailable. Comparing the cluster ID in a gateway's mark was rejected, since a restarted gateway has none.

**Cost:** A new cluster serves S3 only once half of its nodes have started. If half of the nodes are replaced with the
voters, the empty cluster still serves.

**Tests:** tests/regression/restore/service/test_replaced_voters_serve_empty_cluster.py.
