# K20: on a machine so short of CPU that links run seconds late, a run could report one or two false findings

Status: fixed

**Found by.** The project's own documents admitted it.

**How it showed.** `bench cluster --seconds 10 --rate 42000 --chains 60 --servers 8`, on three cores.

**Tried again** by a reviewer (a model), on `beb3ba9` and three cores, with the lab's links 4.3 s late at the 99th percentile. That command gave one `false_tampered`: an `inject` and a
`drop` of one of the lab's own injected packets. The checker knew nothing of a link that holds such a packet for seconds, which is a true drop. That run kept no record of
its holds, so this is the likely cause, not a proven one. With `--attach inline --rate 28000 --chains 45 --servers 7` there was no violation.

**And again** at `78572f1`, twice, on three cores that another cluster shared. Verdicts took up to 20 s, and the lab lost 13,000 and 53,000 packets itself.

- One run had a `false_tampered`: a stray with four of `drop at ids>dpi or modify at ids>dpi`. The lab held packets for seconds on that chain. It was not traced.
- Both had about 200 `false_clean`. The examples shown were all of packets last seen on the last link. An exit in the kernel forwards nothing, so they were probably lost behind it, and the
  lab blamed the tap because it had not yet seen its sink overflow. That is not proven.

One run of K30's at idle priority gave a `packet_count` of 42 where 41 fitted, just after the tagger's pause. That was not traced either.

**Traced** by a developer (a model), in two more runs on two cores.

- The `false_clean` were the lab's. In the second run, each of 25 packets sampled from the 124 that it blamed on a tap past the tagger had left the last link under 1 ms before the time up to which the
  sink had been read. The sink was 10 s behind, and had not overflowed. The lab reads its clock before it sends, so those packets were still in the sink's socket.
- Both runs had `false_tampered` on the busiest chain, 15 and 617. In the second, the tagger's log was overrun for 15 s, and packets came out of the first link after the traffic had ended. They
  were told as `inject` or `drop`. The lab forgets a packet after 10 s, so these are probably true drops that it could not know of. That is not proven, and the `drop`s at the IDS were not traced.

**Traced again** by another reviewer (a model), on two cores, with the links over 4 s late. One run had 2,302 `false_tampered`. In the three strays that were traced, the lab had really held those packets at that hop for 4 to 6 s.

| The finding | Why the checker refused it |
|---|---|
| `drop at ids` | The lab had given the packets up after 10 s in the firewall, and so did not know of their later holds. |
| `inject at ids or drop at ids`, twice | The verifier had skipped its backlog, so the stray bore the time at which they left the IDS. The checker wanted an earlier hop's. That it says `inject` first is the product's [K46](K46-held-packet-reads-inject.md). |

With both mended, five of six runs still failed.

- Four had 3,525 to 13,010 `false_tampered`. Most of those shown were `inject or drop` on the first link, a second before a skip was logged. In the run that was traced, that link had held the packets for over 10 s. So they are K46
  again, further from their blocks than the checker reaches. The others were drops at later hops, and the one that was traced was true.
- Two had one `false_clean`, each of an injection. The one that was traced was told, in a block 5.5 s older that was leaving the chain with it, as the manual says. The checker reaches only 5 s.

The reaches were not widened, since that would loosen every run. No finding was seen of a packet that the lab had left alone.

**Fix.** The lab blames a tap only once the next stage has been read for 2 s past the packet. The checker now takes a drop of its own packet, at the hop where the lab held the packet (K108). The plain `modify` of the first report did not show.
The lab now follows a packet for as long as it may still have it, up to 30 s at each stage, and a second drop may bear the time at which its own hold ended.

**Test.** `Station.BlamesNoTapForAPacketThatCameJustAfterItsSinkStoppedReading` and `CheckerTest.TakesADropOfTheLabsOwnPacketOnlyWhereTheLabHeldIt`. Also `Station.FollowsAPacketForAsLongAsItMayStillHaveIt`.
The only fault of the product's that these runs have shown is K46. With [the new checker](../true-fates.md) and [verifier](../deciding-by-counts.md), one run of the first command on three cores had no violation, though the lab lost 166,040 packets itself.

**Cost.** None.
