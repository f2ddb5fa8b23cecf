# K47: A changed address or port reads as a drop and an injection, and a drop beside an injection as a modification

Status: limit

**Found by.** The project's own documents.

**How it showed.** A stated limit.

**Cause.** The logs are the same either way. The first pair lists `modify` as another reading; the second is the same deed on the wire.

**Fix.** None beyond [F67](F67-drop-beside-replay.md). Pairing across connections would name the wrong one whenever a drop and a stray
coincide.

**What is left, now that the verifier is [deciding by counts](../deciding-by-counts.md).** We hold that this is a limit. A packet with another address or port has another digest and tag, so nothing
ties it to the one that went in, and a drop beside an injection leaves the same logs. Both findings list `modify` under `or`. Pairing them would make a sequel of every forgery beside a loss.

**Test.** `Played.K47_BothHalvesOfAChangedPortAllowAModification`, and `Played.Open_K47_AChangedPortReadsAsOneModification`.

The proof was checked by a reviewer (a model) that did not write it.
