# N3242: Taps that sync through a ledger node whose disk hangs stop hearing of changes, and accept an expelled server past the 2 minutes.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 73ce32a2.

**How it showed.** One follower's `fsync` hangs, and group 0 logs 5 MiB more: here a file of 10,000 tenants, applied eight times. `server expel` exits 1, and names 8 of 16 witnesses.
125 s later all 8 still let a pull with the expelled certificate through their gate, as did 5 of 5 in a second run. The others close the connection. With no hang all 16 do, at once (1 run). 518afbab, which has no lease, has it too.

In another run two disks hung. Five of 12 witnesses had not heard after 137 s, nor of their new chains, so the cluster was `STUCK`. `status` showed them as up.

**Promise.** Promise 10, and [operations](../../docs/reference/operations.md#taking-trust-away): a node "may serve the expelled server, for 2 minutes at most". [K67](K67-cut-off-node-trusts-expelled.md) is the same for a cut.

**Cause.** The leader sends a follower at most 4 MiB beyond what it has synced, so that replica's state then stands still. `HeartbeatRelay::in_touch` asks only whether the leader answers its relay, so it goes on serving syncs.
Each answer renews the tap's lease in `Agent::on_update`, and the tap never looks for another replica. By reading, verifiers are stranded in the same way, and so are the callers of any follower that lags while it hears its leader.
Group 0's routine entries should fill the 4 MiB too, in a time that was not measured.

**The earlier test.** `tests/bugs/operator/hung_disk_hides_expulsion.py`. Its pull is empty, so it shows that the gate lets the call in, and reads no log.

**Fix.** The leader's answer to a relay says how far it has applied. A follower that has not got that far 5 s later is out of touch, and sends its nodes to another replica.
A second model saw that it renews leases until then. So a tap's or a verifier's lease now counts from 7 s before its sync, and verdicts pause that much sooner in an outage of group 0.

**Test.** `Agent.N3242_*`, in the simulator, which we saw fail without the fix. In the tester's script no witness took the expelled certificate any more, and it is gone.

**Review of the tests,** by a second model. The new test hangs each follower in turn under the same load, and demands within 30 s the news that the script allowed 2 minutes for. It checks a new key and not an expulsion, but both come by the same sync.
