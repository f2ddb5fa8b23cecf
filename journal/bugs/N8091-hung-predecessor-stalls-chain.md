# N8091: A tap that hangs in its reload stopped all verdicts of every chain that has an instance there, for two minutes

Status: fixed
Class: LATE

**Found by.** An outside tester (a model), whose report and runs these are.

It is LATE (a fault). **New since 144d76e4: yes** (609081ce, N7551's fix).

**Promise.** A chain goes on without a silent instance (networks.md); promise 6 in part. Readers are told that they are behind, so no answer is wrong.

**How it showed.** An idle second exit gets SIGUSR2, and its old process is paused (or is frozen, or swapped out) before the handover. The chain's list fell 118 to 126 s behind, with a `stalled` warning (3 of 3 long runs, at 2,000 and 20,000 packets/s). All 1,300 drops on another link were told in the end, also with a new key.
0.7.0: never more than 2 s behind. The wait buys nothing, since the new process then "goes on with the logs of 0 of its 1 chains". It also syncs nothing meanwhile, so `chain apply` and `rotate-key` are "not in effect" for as long (0.7.0's handover gave up after 20 s).
An orchestrated upgrade has this for every chain with a guest on that one server.

**Cause.** `succeed` (tapd/handover.cc) gives each of its two waits a fresh 60 s, and answers "being reloaded" throughout. The verifier takes that as life with no bound. The predecessor itself gives up 60 s after its signal, so the second minute can never succeed.

**Fix.** Nobody waits for a handover that stands still for 15 s. The new process then goes on by itself, and asks no second time. A verifier believes "being reloaded" for as long, which also covers a new process that hangs.

**Wrong guess.** The bound alone left the chain 20 s behind and more. By then it had a long backlog, and spared the silent instance for 30 s, as one that may return. One that has hung is no longer spared.

**Cost.** A reload whose points take over 15 s to change hands is a gap on a chain with other instances.

**Test.** `Instances.N8091_*`, which fails without the fix. `tests/bugs/core/hung_predecessor_stalls_chain.py` passes. It has no mark, since it has not had 20 runs under load.

**Also.** With a new path during the stall, 934 of 950 drops were told (0.7.0: 343 of 350), 1 run each. Both look like the path change's own gap; the difference was not traced.
