# N970: an unlogged copy that arrives after a dropped one was sent stands in for it

Status: fixed

**Found by.** A tester (a model), on the real programs. Its scripts were lost with its machine, so a developer (a model) rebuilt the case from its summary. The original was not rerun.

**How it showed.** A packet passed a kernel tagger unlogged, and the first link dropped a logged copy of it. The unlogged one arrived after the other was sent, and the block read clean.

**Cause.** [N540](N540-unlogged-copy-hides-a-drop.md)'s rule knows a stand-in only by its arriving before the sending. On a slow link, or if it follows the dropped copy, it does not.

**Fix.** Two rules in `stand_ins.h`. Both hold only if the tagger was blind, or counted more unlogged packets than have shown.
The first logged packets after the trouble show the first link's usual delay. If that is over 5 ms, blocks that began within it are of unknown contents.
And so is the block of a packet that came late over that link, if others passed unlogged meanwhile. The drop itself gets no finding.

The first try doubted every block that was in the chain beside an unlogged packet that never showed. That mended more cases, but `verify_tests` objected: a lapse's count may be too high, and must then spoil no block.
What remains is [N975](N975-unlogged-twin-in-step.md).

**Test.** `tests/bugs/kernel/unlogged_twin_hides_a_drop.py`, in which the tagger is killed. The tester had filled its ring or detached it.
`StandIns.NorDoesOneThatArrivesAfterTheNextWasSent` and `NorDoesOneThatFollowsTheDroppedCopy` play a full ring too.

**Cost.** On a first link of over 5 ms, the first blocks after a tagger's restart or a new key are `tap_blind` if traffic was flowing.
