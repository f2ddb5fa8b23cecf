# N2745: A tagger that is taken away with a block still open sometimes loses that block, and its drops get no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of e71d1f7a.

**How it showed.** chains.md gives "No gap" for an instance that leaves. The traffic moved to a second tagger, and the first was taken away 0.2 s later. No node failed.
An open-ended `settings_changed` record stood for its last block, and the 2 to 8 packets of it that a link had dropped got no finding.
It showed in 3 of 7 runs with one chain, and in 3 of 80 chains over 5 more runs. It did not after the wait of 3 s that networks.md asks for (16 chains), or when the second tagger left (2 runs), but those are too few to rule it out.

**Cause.** The verifier stopped reading a tap that had left once its log was past the time at which the verifier heard. If the tagger heard a moment later, its last block was still open.

**Fix.** A tagger that leaves is read until its log ends, or for a block's length more.

**Cost.** What passes such a tagger in those 1.6 s is judged as the chain's.

**Test.** `AChange.N2745_*` lets the tagger hear 0.3 s late. Without the fix it gave the same record, and hid 2 drops. We had no script for the real programs.
