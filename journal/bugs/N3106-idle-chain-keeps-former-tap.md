# N3106: `node remove` goes on refusing a tap that has left an idle chain.

Status: open
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 96a17949.

**How it showed.** One of a function's two instances left a chain that never had traffic. No node failed. 30 s later, and in another run 58 s later, `node remove` said that its logs were "still to be read".
So it did after a restart of the verifiers (1 run). With traffic it succeeded (2 runs), after 12 s in the one that was timed. It is a regression: 518afbab removed the tap (1 run).

**Cause.** Not traced. N2963's fix waits until the verifier has passed the change, which on an idle chain it seems to report late or never.

**Test.** `tests/finds/history/idle_chain_keeps_former_tap.py`, which is expected to fail.
