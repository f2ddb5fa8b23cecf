# F111: The first of several identical packets is led round a function, and its block is clean

Status: fixed

**Found by.** A tester (a model).

**How it showed.** 15 to 18 times in 4,450 on the real programs, with no fault (the tester's figures).

**Cause.** A run's sum ignores order. The link after the function gave the second copy the first one's arrival, so the second was missing
above, and the first seemed to have left before the second came. The two formed no group.

**Earlier attempts.** When a packet is missing, every block with a copy in the same witness's run is suspect, whatever the hops chose. A round waits
until such packets have been dealt. [two-gates.md](../two-gates.md) has the options. A fixed wait of 250 ms came first, and made a quiet
chain's verdict wait for a later blocked packet, past 2 s.

**What is left.** In one run of the first tester's script at `e747bdd`, on a busy machine, 1 of 4,450 rerouted packets lay in a clean block. Its finding was in the next block.
The cause is not traced, and no test shows it every time.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). No copy is vouched for until as many have left a hop as entered it.

**Test.** `Vouching.TheBlockOfAReroutedCopyIsNotVouchedFor`.
