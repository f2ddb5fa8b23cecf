# N41: Rarely, a block is still vouched for though one of several copies was harmed, lost or unlogged

Status: open

**Found by.** A developer (a model), in the batch of 100,000 simulated seeds in [two-gates.md](../two-gates.md).

**How it showed.** Seeds 2053597 (a tap lost one of five copies), 2065309 (a tap did not log one of three) and 2089733, at commit `2e2c660`.

**Cause.** Not traced. The first two are `intact` blocks of one packet.

**Fix.** None: the batch ended as the time did.

**Test.** None. Only a seed shows it, and seeds play out otherwise after any change to the cluster, so a test on one would fail by chance.
It needs a played story.

**Cost.** None yet.
