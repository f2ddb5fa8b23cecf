# N3106: `node remove` goes on refusing a tap that has left an idle chain.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 96a17949.

**How it showed.** One of a function's two instances left a chain that never had traffic. No node failed. 30 s later, and in another run 58 s later, `node remove` said that its logs were "still to be read".
So it did after a restart of the verifiers (1 run). With traffic it succeeded (2 runs), after 12 s in the one that was timed. It is a regression: 518afbab removed the tap (1 run).

**Cause.** N2963's fix waits until the ledger's checkpoint has passed the change. A verifier saves one as soon as it has caught up. But it also starts again once it can forget the instance, and on an idle chain that came 250 ms first.
The new run began from a checkpoint in memory that was past the change, so it had nothing to catch up with, and saved none. The next came with the clock note: a developer (a model) saw the removal succeed after 79 and 80 s.

**Fix.** A run owes a checkpoint whenever the saved one still needs earlier settings.

**Test.** `IdleChain.N3106_*`, in the simulator. Without the fix it failed at all 20 phases.

**Review of the tests,** by a second model. The new test is as strict as the deleted script: it allows 20 s where that allowed 30, at 20 phases.
