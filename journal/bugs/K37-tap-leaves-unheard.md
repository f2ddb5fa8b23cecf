# K37: While a tap that has left a chain's path does not answer, injections read `late_or_injected`

Status: open

**Found by.** The project's own documents.

**How it showed.** A stated limit, until the operator runs `node remove`.

**Cause.** That tap may be paused with old packets in it, and no log shows them.

**Fix.** Not tried. An honest paused tap can let them out at any time, so a time limit would accuse it. A count, of what its socket can
hold, would bound the excuse.

**Test.** `Played.Open_K37_AnInjectionIsToldThoughATapHasLeftThePathUnheard`.

**Cost.** None yet.
