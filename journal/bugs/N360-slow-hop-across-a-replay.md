# N360: after a change of verifier, a function that holds every packet for about a keepalive's period can be accused

Status: fixed

**Found by.** A developer (a model), in the played stories of [N313](N313-keepalive-accused-after-two-restarts.md).

**How it showed.** An IDS held every packet 950 ms, six keepalives came each second, and a witness restarted after each verifier. About a third of the stories had a false `drop`,
of up to 59 packets, or a false `inject`.

**Cause.** A run does not wait that long for its packets, so their arrivals are paired later. The checkpoint did not call those old. In a replay the keepalives took
them, and so seemed to overtake the other packets, which were then past their limit.

A first fix made the seam reach over such arrivals as far as they followed one another. It left 14 stories of 1,200, with four causes.

1. One arrival that had been paired otherwise ended the seam, and left the rest free.
2. An old arrival in the seam's last run went to a copy that was sent a second later, while the hop still held all that came before that copy.
3. An old arrival was taken for a new copy that had been led round the hop.
4. A replay lists no packet that is surely old. So its own checkpoint forgot that those were still in the chain, and the next owner told them as injected.

**Fix.** The seam reaches to the last slow arrival, and lists what lies between as free. An old packet is no half of a reroute, nor the arrival of a packet
that is queued behind others. A checkpoint calls all runs old until the unlisted packets have left.

| Stories with a finding, on fresh seeds | Before | After |
|---|---|---|
| 3,000, each packet held 950 ms | 28 | 0 |
| 2,000, held 990 ms | 24 | 0 |

Those figures are with another fix for cause 4, which trusted the seam past the old runs. It was dropped, since a run that is passed over shifts the places.
With the final one, 1 of 4,000 further seeds has a finding, of another kind: [N471](N471-keepalive-rerouted-after-long-blindness.md).

**Test.** `SlowIds.NorDoesThePacketThatAKeepaliveSeemsToOvertake`, `SlowIds.NorWhereverTheReplayBegins` and `SlowIds.NorIfOldPacketsMeetAWitnessesRestart`.

**Cost.** One more pass over a hop's missing packets for each checkpoint. A checkpoint may list up to 256 more free places for a hop that was holding packets.
