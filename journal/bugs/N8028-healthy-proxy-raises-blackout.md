# N8028: A healthy proxy or firewall raised a critical blackout for a service that never passed.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** A TLS proxy did so whenever the DNS beside it paused for 5 s.

**Cause.** There were two. While no service was known to have passed, every blocked one counted as known.
And a pool's block names the service of its first packet, which the ledger took to have passed unless the block began with kept packets. But a verifier rebuilds a run from the logs below, and has its packets in order only within one leg.
So the proxy's packet came first at the tagger, and second in the verifier's list. We saw that by printing the fates of the script's packets.

**Fix.** With no known service, all are probes. A block that is partly kept tells its service only if the first packets of all its ways had one fate, and else `kUnsureService`. Both take edition 6's rules.

| Option that lost | Why |
|---|---|
| Learn no service from a run with any kept packet | A busy pool behind a firewall that blocks 1% would never teach one. |
| The tagger logs some bits of its first packet's tag | It is exact, but a new format. |

**Cost.** A working proxy still gets `all_blocked` while nothing else passes, which is true of it. Between two instances of a function the order is not sure either, so a blocked probe's service may still be learnt there.

**Test.** `ManyTaps.N8028_*`, `DarkEnds.N8028_*` and `tests/bugs/core/healthy_proxy_raises_blackout.py`, which still failed with the first half alone. It has no mark, since it has not had 20 runs under load.
