# H112: An honest NAT that lets a packet go after 24 s is accused of injecting it, if its inline witness is paused then.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** The brief, promise 4. verdicts.md: a packet "that a function lets go within 30 s stays counted as blocked", and "A tap's own stall starts the wait anew."
- **Seen.** A NAT with `may_drop` lets five packets go after 24 s, while its inline witness is paused for 9 s. All five are `inject at f1`. Random runs showed the like with `normalize` and a pause of 4 s,
  once as `modify`. Packets that *enter* during the pause were not accused in this script, nor were any with the taps in the kernel.
- **Cause.** `Interior::forget` (`permit/interior.cc`) allows for the stall only for whole copies. `forgotten_.expire(time)` goes by the time at which a waiting entry is handed on, so the hashes are gone before the waiting exits are read.
- **Runs.** 3 of 3. 207f277 has it too.
- **Fix.** Do not count a stall in the hashes' 30 s.

**Test.** `tests/finds/core/witness_pause_accuses_slow_nat.py`, which is expected to fail.
