# H109: In a kernel chain's first 33 s, a firewall can replay packets without limit, and every block reads clean.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** deciding.md: such an injection is "Unknown for the chain's first 33 s".
- **Seen.** Taps in the kernel, no fault and no change. 500 extra copies leave the chain, and every block is clean.
- **Cause and fix.** As H102; `Counter::add_entry_gap` starts the forgetting.
- **Runs.** 3 of 3. 207f277 tells all 500.

**Test.** `tests/finds/core/new_chain_firewall_replays_read_clean.py`, which is expected to fail.
