# N591: a paused verifier and a change of leader make exports say that the tagger's clock stepped

Status: fixed

**Found by.** A tester (a model), on the real programs. [N390](N390-skewed-ledgers-fake-a-step.md)'s fix caused it.

**How it showed.** The verifier was stopped for 8 s with a leader's reply unread, and that leader died. All clocks were right, yet exports that ended in a span of 22 s said `clock_stepped`.

**Cause.** The verifier took each reply for instantaneous, so it put the two leaders' clocks 8 s apart.

**Fix.** Only a reply that comes within 2 s places a leader's wall clock. After a slower one the next report gives no wall clock either, since the leader would misdate it as much.
Since [N596](N596-skewed-ledgers-and-new-verifier-fake-a-step.md) the verifier's word on the leaders counts only if the tagger has rebooted or stepped.

**Test.** `tests/bugs/operator/paused_verifier_fakes_step.py` and `FreshnessTest.AReplyThatIsReadLateSaysNothingOfTheWallClocks`.

**Cost.** While every reply takes over 2 s, the leader hears nothing new of the taggers' clocks.
