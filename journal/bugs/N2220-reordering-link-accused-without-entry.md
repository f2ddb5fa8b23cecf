# N2220: Without --entry, verify now and then accuses an honest first link that reorders of an injection.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), while repeating one seed of `random_holds.py` for [U38](U38-honest-capture-files-holds-have.md). 27175e74 has it too.

**How it showed.** Seed 24 sends 50 packets/s, and its link delays one in 20 by 30 ms. The exit has exactly the frames that were tagged. In 2 of 170 taggings, `verify` told of one `inject` at `tagger>exit`.
With 27175e74 it was 1 of 150. With `--entry` there is no finding.

**It makes a test unsteady.** `Fixed_N1370_random_holds` plays that seed, so it fails about once in a hundred runs. A fixed key does not help, since each tagging draws a new log id.

**Cause.** Only read. Without an entry, a packet is an injection if it is one too many and came when nothing was sent (`Aligner::time_among_runs`). A packet that is late past its run's end may seem so.

**What we did.** As [H827](H827-overtaking-without-entry-accused.md).

**Test.** `tests/bugs/captures/reordering_link_accused_without_entry.py`, which keeps the files of one such tagging.
