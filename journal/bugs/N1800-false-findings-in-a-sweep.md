# N1800: ten of 100,000 simulated seeds have a false finding

Status: fixed
Class: WRONG

**Found by.** A sweep of 100,000 fresh seeds on 27175e74. None has a false clean or intact block. Put 27251169340 before each
number below, and run `chainwitness-lab simulate --seed` on that commit.

All ten were the product's. We printed each gap, half, mate and telling of the core, and read them against the truth.

**A saved core reaches past its present,** and the next owner took it to end there. These accused untouched traffic.

| Seed | What happened | Now |
|---|---|---|
| 24844 | The core had a packet, but not the lapse that began 0.3 ms later and said that it was not sent. Then the tap lost its log. | What the saved core has from a tap that lost its log may be unsent. |
| 29571 | It had packets under the old key from 15 ms after its present. The gap of an early renaming ended before them. | That gap lasts a tick and a run longer. |
| 79938 | A gap ended 6 s after it. Two handoffs moved that end by 11 ms, and only 3.5 s of bounds were widened. | Bounds are widened until the saved gaps end. |

We could have saved the lapses that lie ahead instead, which would keep the drops that the first rule makes unknown. But a count must not be given
twice, so a checkpoint's place would need more state, and only for a tap and a verifier that fail together.

**The number of deeds was right, but the halves were told in other pairs than those that proved it.**

| Seeds | What happened | Now |
|---|---|---|
| 03008, 19339 | A drop took a lapse's count. The unlogged packet, which was also harmed below, was then told with its own extra half as a reroute. | Two plain twins go together before one beside a gap. |
| 09825 | A rerouted packet's missing half held a lapse's count, so the packet that the tap lost was told as dropped. | Twins that are told together leave the count over. |
| 56469 | A firewall recalled a rerouted copy's bytes. That guess closed the finding, so the missing half counted again. | Only a clue with an entry closes it. The later half is a sequel. |

**A finding was placed in a block that need not hold its packet.** Each is now a stray.

| Seed | What happened |
|---|---|
| 36326 | An injection was placed beside the packet before it, though a rival half had added `modify` to its `or` list. |
| 78068 | A stream's first copy was in the pool, and the range named only the connection's own flow. |
| 67550 | A new owner dated the told blocks by the mark, on a wall clock that had since stepped by an hour. Our first guess was that it forgot them, and we added a field to the checkpoint, for nothing. |

While there, we also stopped counting the exit of a packet that was once lost as an overtaker, since it may be that late packet.

**Tests.** The five named `N1800_` in `decide_tests`, `verify_tests` and `verdicts_tests` each fail with their fix taken out. Seeds 09825, 29571, 36326 and 67550
pass, but have no such script. A sweep of 20,000 fresh seeds on b074d3e6 had no false finding.
