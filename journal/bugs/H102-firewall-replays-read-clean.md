# H102: For 33 s after a new permission, a second new key or a NAT's witness's restart, a firewall can replay packets without limit, and every block reads clean.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** verdicts.md: "An excused block is `unverifiable` with unknown contents, and raises an incident." An excused extra packet is a stray, and "keeps the block of its time from being clean".
- **Seen.** From 10 s after a second new key, a permission for *another* function, or the restart of a NAT's witness, the function sends 50 extra copies of each of ten packets. All 500 leave
  the chain. Every block is clean, with no stray and no doubt. N1260 says that such packets are doubted and not clean; that holds only for new bytes.
- **Cause.** `decide/counter.cc`. Until `forgot_until_`, `take_none` recalls each packet that passes. A later copy has `was_recalled` and no class, so `Counter::leave` falls through all its
  branches. Since the exit is `unlisted`, the name is not even taken, so one packet pays for any number of copies.
- **Runs.** 4 of 4, on all three chains. 207f277 does not have it.
- **Fix.** Keep names that were blocked apart from those that are recalled in case of a twin. An exit that matches only the second sort is an excused stranger (`late_or_injected`). Always take the name.

**Test.** `tests/finds/core/firewall_replays_read_clean.py`, which is expected to fail.
