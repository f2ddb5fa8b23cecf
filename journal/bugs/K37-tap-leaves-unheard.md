# K37: While a tap that has left a chain's path does not answer, injections read `late_or_injected`

Status: open

**Found by.** The project's own documents.

**How it showed.** A stated limit, until the operator runs `node remove`.

**Cause.** That tap may be paused with old packets in it, and no log shows them.

**Fix.** None. An honest paused tap can let them out at any time, so a time limit would accuse it. A count of what its socket holds would not do either: a tagger that is
cut off from the cluster goes on forwarding by its old settings, as promise 8 demands, and its log is read by nobody. So on the hop that such a tap feeds, no log can tell its packets
from injected ones. Promise 4 sets no bound there, and each such packet keeps its block from being clean and raises an incident.

What can be mended is the excuse's reach: it covers every hop, and only one or two can get old packets. The chain's record would have to keep where each departed tap sends. That was not built.

**Test.** `Played.Open_K37_AnInjectionIsToldThoughATapHasLeftThePathUnheard`.

**Cost.** None yet.
