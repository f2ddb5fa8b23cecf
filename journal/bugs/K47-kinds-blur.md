# K47: A changed address or port reads as a drop and an injection, and a drop beside an injection as a modification

Status: open

**Found by.** The project's own documents.

**How it showed.** A stated limit.

**Cause.** The logs are the same either way. The first pair lists `modify` as another reading; the second is the same deed on the wire.

**Fix.** None beyond [F67](F67-drop-beside-replay.md). Pairing across connections would name the wrong one whenever a drop and a stray
coincide.

**Test.** `Played.Open_K47_AChangedPortReadsAsOneModification`.

**Cost.** None yet.
