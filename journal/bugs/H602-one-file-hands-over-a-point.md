# H602: One chain file can hand an interface from one tenant to another while its taps are cut off, and the first tenant then reads the second's connections.

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** operations.md: "no other tenant gets it, on any tap of that server, until its tap has heard so. Rewire the interface only once `chain apply` has given it to the next tenant."
- **What happens:** a server is cut off from group 0. One file moves acme off an interface and gives it to bolt, and exits 0. Acme's token then reads all 1,201 of bolt's packets, with their addresses. In two files it is refused.
- **Cause:** `check_none_given_up` (src/control/chain_rules.cc) passes over a place that its rival still holds, and `Watchers` has already replaced that rival by its new version.
- **Runs:** 3 of 3. 207f277 refuses it.
- **Fix:** count the places that this same command gives up as held.

**Test.** `tests/finds/operators/one_file_hands_over_a_point.py`, which is expected to fail.
