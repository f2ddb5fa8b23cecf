# P28: After a handoff, an injection is an uncounted sequel in a stray, and its block reads clean.

Status: fixed
Class: CLEAN

**Found by.** A study (a model), in `bench failover --flows 2000 --rate 160000 --chains 2 --servers 2 --even --runs kill,move --seconds 12 --disturb-after 8 --tamper 0.00005`. Its runs had 36 and 30 changed verdicts, and two untrue chains.

**Cause.** From about 100 blocked packets a second, their names overflow the checkpoint's 32 KiB for the core.

- `Core::save` then shed missing and extra packets in the same proportion. Once one is forgotten, no injection is proven new for 30 s.
- The names that are left out go into a filter, which `Counter::look` took for a gap. That lengthened `or` lists, and moved injections into strays.

**Fix.** Missing and extra packets may always have half of the core, since no filter stands in for them. A firewall's filter casts doubt only on the packets that it may have, unless something rewrites.

The benchmark had two faults of its own. It counted a policy drop when the firewall blocked an altered packet, and could harm one packet twice. It now says what is untrue.

**Runs,** by a developer (a model), on four shared cores, with `--seconds 16 --disturb-after 8`. The case above had no changed verdict and no untrue chain, with two seeds.
With `--flows 100000 --rate 200000`, two seeds had none changed, but one and three untrue chains, also with no fault. Each lacked one policy drop, and had one block of unknown contents.
That was a third fault of the benchmark. A quiet chain's lone blocked packet reads `function_silent`, which is true. With that allowed for, neither seed had an untrue chain.
Repeats showed [N4301](N4301-failover-bench-unknown-blocks-vary.md). Up to 55 blocks were `intact` after a handoff that were clean without one. That is [N4661](N4661-replay-forgets-the-paths-model.md). The full size was not run here.

**Test.** `Excuses.AMoveWithManyBlockedPacketsChangesNoLaterFinding` failed without the fix. `Excuses.ABlockedPacketThatIsOnlyInAFilter*` guards what the filter must still doubt, and passes either way.
