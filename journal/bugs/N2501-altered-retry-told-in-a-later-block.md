# N2501: An altered packet that has retries is told as an injection in the block after its own, with no range.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in the simulated seeds 4471938354 and 4471941034.

**How it showed.** A link altered the first of three tries. The finding, `inject` or `modify`, had the right link and connection, but was in the pool's next block. The harmed block read `identical_copies`.

**Cause.** The retries took the altered packet's place, so its extra half was told alone. Its time is known only by its run, which spanned the end of a block, and it went to the later one.

**Fix.** An injection that may be an alteration is a stray if it may have come before its block began.

**Test.** `AlteredRetries.N2501_*`, which failed without the fix. Both seeds pass.
