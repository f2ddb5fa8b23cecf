# The simulator's faults get dice of their own

**The problem.** A regression that names a seed goes blind when the seed's story changes, and nothing says so. The network, the processes, the traffic and the deeds each had their own dice already.
But the faults shared the world's with the readers, who draw every 100 ms. So a message that made the cluster ready one turn later gave the seed other faults.
A fault also draws more or less by the state that it meets: a pause of a dead node draws no length.

**The choice.** The faults have their own dice, which are seeded anew after each fault from a number drawn before it. Kinds, victims and times, counted from the traffic's start, then follow from the seed alone.
Which packet a tap fails to log still depends on the order of events at the taps. Dice for each packet would end that, but would change the story of every rig test, so we (a model) left it.

Seeds that tests named before keep the shared dice, by `own_dice = false`. Some may be blind already. A story in a library test is still the better regression.

## Kinds of network

| Kind | Where it meets faults | Result |
|---|---|---|
| A function that blocks and sends resets | A fifth of the cluster simulator's chains | No failure in 900 seeds |
| A declared queue | `Congestion.*`, on the rig, with kills of taps and the verifier and new keys | In 600 seeds no wrong verdict, and never more drops put down to the queue than it lost. CI plays 30. |
| Staged chains, trunks and selectors | Not in the cluster simulator | |

The control plane allows queues, staging and selectors only if every tap is in the kernel. We gave simulated chains points, and their taps logged nothing: `SimTap` feeds a tap as a socket does,
and has no model of the kernel's rings or of a kernel tagger's holds. That model is what the rest needs. The rig has no control plane, so it can declare a queue.
