# N1371: without `--entry`, a copy that went round the first function could have its block vouched for

Status: fixed

Class: WRONG

**Found by.** A developer (a model), with fresh seeds of `random_copies.py`, while building [the design for capture files](../captures-by-counts.md). No release has it.

**Cause.** The first capture lacked the last packet of a run, so the run's count ended at the next copy. The exit had them all, and so the MAC held.

**Fix.** A run that ends at a copy is unknown unless the later counts fit too: as far as a packet with no copy, or else over the whole file.

**Test.** `tests/bugs/captures/bypassed_copy_in_long_stream_vouched.py`, and `random_copies.py --seeds 5076 5076`.

**Cost.** Without an entry, one miscount anywhere leaves a long stream of nothing but copies unknown. So does a manifest from before the seal, which has no total.
