# N8063: With one very busy blind port, a change of instances or of verifier makes the other guests' blocks `no_evidence`.

Status: open
Class: CAUTIOUS

**Found by.** A model that tested the real programs after the fix of [N5303](N5303-a-missed-frame-doubts-the-whole-side.md), before its release. With a blind guest at 8,000 packets a second and a change every 2 s, 681 to 873 of a neighbour's packets were clean. With 0.7.0 4,924 were. Those figures are not our runs.

**Cause.** A port's doubt is no gap, so each packet for the blind guest stays inside the last hop until it is overdue. A checkpoint took that hop for a [dead link](../checkpoints-of-a-dead-link.md) and kept only its number of entries, which doubts every open block.

**Rule** (`decide/state_saving.cc`). Entries that have an excuse do not make a hop crowded, while the checkpoint has room for their names. In one run each, the neighbour had 956 clean packets before and 4,907 after, and 7 and then 46 of its 50 drops were told.

**A wrong guess.** We first meant to give up only the excused entries. But a checkpoint has one place for each tagger before which all blocks are doubted, so that would have changed nothing.

**Cost.** Such a checkpoint may grow to 768 KiB. That was not measured.

**What is left.** Past that room the hop is still abridged. By reading, that takes 40,000 to 65,000 packets inside: from about 13,000 a second if none is overtaken, and 100,000 otherwise. A fix must give up a blind guest's packets early, as a gap does.

**Test.** `PortDoubts.N8063_*`, and `tests/bugs/cloud/busy_blind_port_costs_neighbours_verdicts.py`. The script has no mark, since it was not run 20 times under load. `PortDoubts.Open_N8063_*` is expected to fail.
