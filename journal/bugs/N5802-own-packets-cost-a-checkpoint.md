# N5802: A chain whose function sends packets of its own saves a checkpoint with most verdicts, which doubles its verifier's CPU.

Status: fixed
Class: OTHER

**Found by.** A tester (a model). It was the price of the fix of [N5801](N5801-policy-sends-counted-twice.md).

In one run each of 20,000 packets/s on 60 chains, with 1% rejected, the verifier took 0.226 cores for 0.108, and sent the ledger 85.8 bytes a packet for 3.7.

**Rule.** The mark counts the packets that were told, and the checkpoint how many of those lie before it. If a replay finds fewer in the saved blocks, it takes the rest from those that lie nearest the start of the next blocks,
which are the ones that another clock has moved. If it finds more, a stray tells them. No verdict needs a checkpoint for them.

| Not built | Why |
|---|---|
| Place them by the order of the logs, as injections are | The first exit of a tick has no neighbour, and each owner has other ticks. |
| Save a checkpoint only if one lies near a block's end | The next owner's clock may be out by 0.1 s, and then most do. |

**Result.** 100 simulated runs of 8 crashes each were all exact. The real programs were not timed again.

**Test.** `OwnPackets.N5802_*` counts the checkpoints, and `OwnPackets.N5801_*` is unchanged.
