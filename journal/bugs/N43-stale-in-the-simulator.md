# N43: Under faults, a verdict is rarely dated before a time up to which its list had been called complete

Status: open

**Found by.** A developer (a model), in the batch of 100,000 simulated seeds in [two-gates.md](../two-gates.md).

**How it showed.** Seeds 2013820, 2031388, 2074935 and 2086422, at commit `2e2c660`. At least two are strays of 0 packets with findings.

**Cause.** Not traced. [K11](K11-finding-dated-too-early.md) mended one way to it. The stray that takes a block's unplaced findings, in
`Judge::decide_block`, is not made to last until that time, and is the first thing to try.

**Fix.** None.

**Test.** None. Only a seed shows it, and seeds play out otherwise after any change to the cluster, so a test on one would fail by chance.
It needs a played story.

**Cost.** None yet.
