# K37: While a tap that has left a chain's path does not answer, injections read `late_or_injected`

Status: fixed

**Found by.** The project's own documents.

**How it showed.** A stated limit, until the operator runs `node remove`.

**Cause.** That tap may be paused with old packets in it, and no log shows them.

**What was tried.** In part. An honest paused tap can let them out at any time, so a time limit would accuse it. A count of what its socket holds would not do either: a tagger that is
cut off from the cluster goes on forwarding by its old settings, as promise 8 demands, and its log is read by nobody. So on the hop that such a tap feeds, no log can tell its packets
from injected ones. Promise 4 sets no bound there, and each such packet keeps its block from being clean and raises an incident.

What could be mended was the excuse's reach: it covered every hop. A chain's settings now say which hops every version has had with the same two ends.
However old a tap's settings are, they cannot lead into such a hop from elsewhere, so it gets no excuse. Nor does a bypass of such hops alone.

A developer (a model) worked through two smaller rules, and found a false `inject` in each. Sparing only links fails when a witness is replaced: the old one still sends to the function, whose output may reach the new one.
Sparing only the hop that the tap last fed fails if it also missed an earlier change, and so sends further.

The excuse is left on each hop that has ever changed, which may be more than this tap can reach. It is left on all hops of a chain from a backup or an earlier release, whose past is not known.

**Fix.** [An inline path never changes](../fixed-paths.md).

**Test.** `tests/bugs/verdicts/successor_chain.py --dead`.
