# N596: if the ledgers' clocks differ, a new leader with a new verifier makes exports say that the tagger's clock stepped

Status: fixed

**Found by.** A tester (a model), on the real programs. It is what [N390](N390-skewed-ledgers-fake-a-step.md)'s fix left.

**How it showed.** The ledgers' clocks were 20 s apart, and the leader and the verifier were killed together. Exports that ended in a span of 50 s said `clock_stepped`.

**Cause.** Only a verifier that had heard both leaders could say how their clocks differ.

**Fix.** The head keeps the tagger's date of boot: its wall clock less its own steady clock, which only a step or a reboot changes. If a new leader hears the same date, it puts all change of
the skew down to its own clock. It also waits until the owner has heard the tagger. If the tagger's machine has rebooted during that same election, the difference still looks like a step.

**Test.** `tests/bugs/operator/skewed_ledgers_still_fake_a_step.py` and `ClockSteps.TheHeadFollowsTheDateOfBootAndARebootIsNoStep`.

**Cost.** About 10 bytes in each head and 15 for each chain in a roster. A roster is sent again when a tagger is first heard, reboots or steps.
