# N942: an export is VALID and whole, though a clock that was wrong only in an outage dated its period's tampering elsewhere

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The tagger's clock was two hours slow only while the verifier was down, and a packet was altered then. An export of that time had no verdict, and no `clock_stepped`.

**Cause.** Only steps that a leader had seen counted, and not the set-backs that a list's own dates show.

**Fix.** A period's end that may lie between the clock's last sighting and the saving of a set-back counts as stepped over.

**Test.** `tests/bugs/clients/export_whole_despite_step_in_outage.py`.

**Cost.** Exports that end up to 10 s after a step back, or in a tap's fault of over 15 s, can say `clock_stepped`. That margin grows by the time that the ledger later spends without a leader.
