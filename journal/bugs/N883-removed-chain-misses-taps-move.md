# N883: a tap that moves while a removed chain closes leaves the cluster stuck

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain was removed, and its exit moved 3 s later. With every node up, `status` said `STUCK`, the tenant's incidents were behind, and the name and VNI stayed taken. By the code that lasted 120 s.

**Cause.** A tap's new address was not written into removed chains, so the verifier went on calling the old one.

**Fix.** It is written, with no new version. That alone did nothing, since a node passes a chain on to its role only if certain fields have changed; a restart of the verifier showed this. Any change to a removed chain is now news.
Using `moved_taps` for that passed the script, but leaves out taps in the kernel.

**Test.** `tests/bugs/operator/removed_chain_misses_taps_move.py`.

**Cost.** None.
