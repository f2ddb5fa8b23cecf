# K87: Under overlapping faults a chain was once behind for 57 s, and that was never traced.

Status: open
Class: LATE

**Found by.** The project's own documents admitted it.

**How it showed.** `others_delay_ms` in `faults`: up to 5.5 s.

**Cause.** Not traced. The ledgers' stalls of F36 and F37 may have been part of it, but it was not measured again.

**Fix.** Nothing was tried: the bugs of grade 1 came first.

**Judgement,** by a reviewer (a model) that wrote none of the code. "A fault may cost time or coverage", and no clause keeps that cost to the chains that the fault
touched; only a flood is so bound, by promise 9 (K85). Promise 6 then asks that the reader be told. `faults --seed 31103 --seconds 70 --attach inline --only
flood,witness_pause,tagger_pause,exit_pause,verifier_pause,move,leader_pause,verifier_kill`, on `71929b2` and three cores, gave `others_delay_ms` of up to 2,416,
with `untold_ms` never over 1,965. So it still happens, and every reader was told in time.

**Retest,** on deciding by counts. The same command, once, on ten cores of a machine with a load of 40: 22 faults, no violation, and `untold_ms` at most 1,967. `others_delay_ms` was 1,312 to 1,647 for pauses, kills and floods, so on time.
For `move` it was 2,854, but `move_chains` in the lab marks no chain as touched, so that figure includes the chains that moved. The run with `--overlap`, in which a chain was once behind for 57 s, was not repeated.

**Test.** `Planted.AStaleReadShownAsCurrentIsCaught` shows that `faults` fails a run in which a reader is not told.

**Cost.** None.

**Reopened.** This entry was "chains that a fault did not touch can get their verdicts seconds late", with the status "not a bug". A model that reviewed 27175e74 found this left, in its own words and figures: Under overlapping faults a chain was once behind for 57 s, and that run was never repeated. Marked "not a bug".

**Run again** on d532ee2e, once, on three cores of a busy machine: `faults --seed 31103 --seconds 70 --attach inline --overlap`. It had no violation, and `recovery_max_ms` was 8,464. That is not the first run's seed, which is not known.

**A cause that fits** is mended: [N2980](N2980-guest-waits-for-each-round.md) kept chains behind for half a minute after overlapping faults. Nothing shows that it was this one.

**No test can show it.** It happened once, in real time, and neither its seed nor its record was kept.
