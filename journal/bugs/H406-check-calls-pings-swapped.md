# H406: With ping as the trial traffic, chain check calls a rightly wired two-armed function swapped, and offers lines that break it.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** trying-a-chain.md: `swapped_directions` means "Packets pass `leaves` before `enters`."
- **What happens:** A right chain watches both directions through a bridge, and reads clean. Under ping, the check exits 1 and offers `enters` and `leaves` turned round.
- **Cause:** `Survey::sample` names a packet by its payload alone, so a request and its echo have one name. It weeds out repeats only within one point. `Post::samples` (diagnosis.cc) then lets the last point win, and compares the echo's entry with the request's leaving.
- **Runs:** 3 of 3. **207f277:** has no check.
- **Fix:** Drop a name that occurs at two points of one side, or put the ICMP type into the name.

**Test.** `tests/finds/plane/check_calls_pings_swapped.py`, which is expected to fail.
