# N3040: In capture files, a link can replay ARP unseen in front of a function that may talk and drop.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** Promise B1. Two functions have `link_talk`, and the second may drop. The link between them replays 50 times a request that the first sent once, and the second blocks the replays.
`verify` exits 0 with no finding (3 runs of 3). It is a regression from N2705's fix: 518afbab tells 50 `inject`.

**Cause.** `pass_unknown` skips a neighbour's frame if a later talker's output has it. `Survey::has_chatter` knows neither how often nor when, so one frame there hides any number.

**Test.** `tests/bugs/captures/replayed_arp_before_talker_untold.py` is expected to fail, and passes with `--control`.

**Fix.** A later function explains only as many copies as its output has. The script is now marked as fixed.
