# N8003: A dead tagger that is taken away at once keeps its last findings, and gets no closing record.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 144d76e4: 2 to 9 of 40 deeds got no finding while the chain read as current. These are not our own runs. In simulated time we saw 5 to 7 of 30.

**Cause.** The change of instances makes the verifier replay, and the replay never gets that tagger's log. The saved core still had its packets, and found their deeds.
Each finding then waited for its packet to be dealt into a block, for ever. So the tagger was never forgotten, and its flows were not closed.
While a silent tagger stayed listed, findings in its open blocks waited too, and so did one whose name only that tagger could give.

**Fix.** What healthy taps have proven does not wait for a tagger. Once one is silent or has left, and all that was read of it has been dealt, its findings become strays:
those of packets that were never dealt, those in its open blocks, and those that a checkpoint had noted. Those blocks are not vouched for if it returns.

**Cost.** Such a finding names its connection but not its block, even if the tagger is back a second later.

**Test.** Both `ADeadTagger.N8003_*` fail without the fix. `tests/bugs/history/dead_tagger_taken_away_keeps_findings.py` is the tester's script. It has no mark, since it has not had 20 runs under load.
