# K37: While a tap that has left a chain's path does not answer, injections read `late_or_injected`

Status: open

**Found by.** The project's own documents.

**How it showed.** A stated limit, until the operator runs `node remove`.

**Cause.** That tap may be paused with old packets in it, and no log shows them.

**Fix.** None. An honest paused tap can let them out at any time, so a time limit would accuse it. A count of what its socket holds would not do either: a tagger that is
cut off from the cluster goes on forwarding by its old settings, as promise 8 demands, and its log is read by nobody. So on the hop that such a tap feeds, no log can tell its packets
from injected ones. Promise 4 sets no bound there, and each such packet keeps its block from being clean and raises an incident.

What can be mended is the excuse's reach: it covers every hop, and only one or two can get old packets. The chain's record would have to keep where each departed tap sends. That was not built.

A developer (a model) worked through two smaller rules, and found a false `inject` in each. Sparing only links fails when a witness is replaced: the old one still sends to the function, whose output may reach the new one.
Sparing only the hop that the tap last fed fails if it also missed an earlier change, and so sends further. A sound rule for functions is to list in the chain's record those whose witness has not changed since
the old path opened. It needs a new field there, and was not built.

**Test.** `Played.Open_K37_AnInjectionIsToldThoughATapHasLeftThePathUnheard`.

**Cost.** None yet.
