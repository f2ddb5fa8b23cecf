# H205: While the exit of the way back is dead, drops on the last link of the way forward are never told.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** promise 4, "A tap's own trouble excuses only what it can explain"; networks.md excuses "A packet that may have gone to it".
- **Seen:** on the manual's two-way chain with `exit[west]` dead, none of 10 forward drops before `exit[east]` is told. It lasts while that exit is down.
- **Cause:** both directions end in one hop, and `Counter::add_exit_gap` (decide/counter.cc) has one `exit_gap_until_` for it. `Hop::barred` is used only for deadlines.
- **Fix:** keep the exit gap for each lane, and pass over barred ones. Or give each direction its own last hop.

**Test.** `tests/finds/networks/dead_exit_excuses_other_direction.py`, which is expected to fail.
