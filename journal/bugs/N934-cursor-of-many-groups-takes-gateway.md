# N934: in a cluster of hundreds of groups, one tenant's long cursors stall the gateway for others

Status: fixed

**Found by.** A tester (a model).

**How it showed.** With 1,000 groups, a tenant opened 2,000 streams whose cursors named every group twice. Another tenant's read took 19.9 s, and 5.6 s with
600 groups.

**Cause.** N897 bounds a cursor by the cluster's groups, not by the tenant's. Every status formats all its parts.

**Fix.** A group that only the cursor names counts as one of the 50,000 chains that a tenant's streams may follow. A request's target is also charged to its
tenant's share of the thread, by its whole KiB. In the same case, 50 streams open and the rest get a 429. The other tenant's slowest read went from 23.5 s to
0.9 s. It takes 0.5 s when the 2,000 streams have no such cursor.

The first attempt charged every byte, and two tests showed that it refused an ordinary burst of 5,000 streams.

Dropping the other groups from the cursor would not be safe: a gateway that has yet to hear of a new chain would drop a true position, and the next would repeat that group's
incidents.

**Test.** `tests/bugs/clients/long_cursors_pass_stream_limit.py` checks the bound, since the stall itself is a matter of speed. It replaces a test that
asked for the parts to be dropped.

**Cost.** A stream of one chain that is given a cursor of the tenant's whole feed counts as one chain for each group in it.
