# K67: a node that is cut off from group 0 goes on serving an expelled server, and a gateway takes a withdrawn token for 31 s

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** By reading, and in the simulated fleet.

**Cause.** An expulsion is news, and a node that is cut off hears none.

**Fix.** None yet. No node can refuse at once what it has not heard of. What can be had is a lease: a node that has been out of
touch for some time refuses other servers, and `server expel` waits that long before it says that it is done. That would stop all
verdicts in a long outage of group 0, which they now survive.

**Test.** `Expulsion.Open_K67_ATapThatIsCutOffRefusesAnExpelledServer`, expected to fail.

**Cost.** None.
