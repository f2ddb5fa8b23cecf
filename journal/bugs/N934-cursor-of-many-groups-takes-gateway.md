# N934: in a cluster of hundreds of groups, one tenant's long cursors stall the gateway for others

Status: open

**Found by.** A tester (a model).

**How it showed.** With 1,000 groups, a tenant opened 2,000 streams whose cursors named every group twice. Another tenant's read took 19.9 s, and 5.6 s with
600 groups.

**Cause.** N897 bounds a cursor by the cluster's groups, not by the tenant's. Every status formats all its parts.

**Fix.** None was built. Dropping the parts for groups in which the tenant has no chain is not safe: a gateway that has yet to hear of a new chain would
drop a true position, and the next would repeat that group's incidents. Left to try: keep a stream's formatted cursor until it changes.

**Test.** `tests/bugs/clients/cursor_keeps_others_groups.py`, expected to fail. It shows the cause, since the stall itself is a matter of speed. A fix that
keeps the parts and makes them cheap needs another test.

**Cost.** None.
