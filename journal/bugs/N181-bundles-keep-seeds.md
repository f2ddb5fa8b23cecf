# N181: If `status` was only ever run with `--gateway`, new bundles kept the seeds from which ledger nodes found a cluster

Status: fixed

**Found by.** A tester (a model), by reading. I showed it on the real programs.

**How it showed.** The bundles of a healthy cluster held all five seeds. A group's founders that are all reinstalled from such bundles, after its
replicas have moved elsewhere, found it a second time. I showed the seeds, and did not run that second founding.

**Cause.** `status` removes the set-up folder's seeds once every group has a leader. With `--gateway` or `CHAINWITNESS_GATEWAY` it did not, since that
gateway might be another cluster's.

**Fix.** It now does whenever the gateway has accepted the folder's own operator token, which proves that the cluster is the folder's.

The seeds still stay if `status` is never run on the set-up machine, and the first bundles always have them. The manual has a step for each. I did not make `init`
ask the gateways: before the first start it would wait for hosts that do not exist yet.

**Test.** `tests/bugs/operator/bundles_keep_seeds.py`.

**Cost.** None.
