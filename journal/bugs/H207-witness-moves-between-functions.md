# H207: A witness that goes from one function's list to another's leaves the chain unverifiable for good and hides drops, while status says healthy.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** networks.md, "These changes leave no gap ... as long as each list keeps one node".
- **Seen:** one apply takes a witness off the firewall's list and puts it on the IPS's. 40 s later every block is still `tap_blind`, 10 drops are untold, and `status` says `healthy`.
- **Cause:** `only_instances_differ` (control/instances.cc) keeps the version, and `Tap::set_chain` (tap/tap.cc) begins new logs only on a new version. The tap goes on logging under its former stage and legs.
- **Fix:** begin anew when the tap's wiring differs, or raise the version when a node changes stage. Show a lasting silent instance in `status`.

**Test.** `tests/finds/networks/witness_moves_between_functions.py`, which is expected to fail.
