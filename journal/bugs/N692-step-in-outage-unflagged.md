# N692: an export is VALID with no note though the tagger's clock stepped over its end during an outage

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The clock stepped 5 minutes forward while the verifier, or most of the ledger, was down for 30 s. An export that ended in the skipped time lacked 40% of its packets
and the tampering, with `clock_stepped: false`.

**Cause.** A step was dated at most 15 s before the leader heard of it.

**Fix.** It is dated from when a leader last saw that clock. Each tick saves its own time once for the group. A chain that a tick finds behind, or has no word of, gets the
previous tick's time in its head, until it is current again. So the date outlasts elections, and chains that are current cost no writes.

**Test.** `Claims.AStepInAnOutageMayHaveBeenAtAnyTimeOfIt`.

**Cost.** Two writes of a head for each time that a tick finds its chain behind. If a clock comes back from an outage 5 s off, exports that end anywhere in that outage say
`clock_stepped`. A step that is made and undone within one outage is [N942](N942-export-whole-despite-step-in-outage.md).
