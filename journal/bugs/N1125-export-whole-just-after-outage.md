# N1125: just after an outage, an export lacks a misdated verdict and does not say so

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The tagger was two hours fast for 5 s of a ledger outage, and a packet was altered. For about 4 s after the outage, exports of the last hour were whole and lacked that verdict.

**Cause.** Only a tick records the end of a fast spell (`note_seen` in `src/ledger/dating.cc`). Until then the check of [N1035](N1035-wider-export-drops-its-warning.md) finds no set-back, and ignores dates that are ahead of the clock.

**Fix.** [Periods go by the ledger's order](../periods-by-order.md).

**Test.** `tests/bugs/clients/export_whole_just_after_outage.py`.
