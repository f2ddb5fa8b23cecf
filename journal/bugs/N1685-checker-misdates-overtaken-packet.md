# N1685: the lab's checker dated an overtaken packet too late, and called its block's count wrong

Status: fixed

Class: TEST

**Found by.** A developer (a model), in the rehearsal with 750 servers: 11 `packet_count` in 500 million packets, on VMs whose host stole time. Each was a clean block with one packet more than fit.

**Cause.** The checker took packets to reach the first link in the tagger's order, and so dated each no earlier than any ahead of it. But a kernel tagger dates a packet as it comes, and keeps
only a connection's order. When the sender changes CPU, other packets may pass one that is held. If that was its block's last, it seemed to be of a later time.

**Why the blocks were right.**

- All 11 read "n - 2 to n - 1 packets fit" for a block of n. The packets at a block's two ends are never sure, so a count that is one too high reads "n - 3 to n - 1". These lacked a packet at an end.
  A right record with an overtaken last packet gives the same words. The rehearsal's packets were not kept, so its 11 could not be judged again.
- It was repeated on three cores of a shared machine, with the stalls of [N1686](N1686-stalled-cpu-reorders.md) (80 ms), `--flows connection` and 10,000 packets/s for 25 s. The old checker gave 233 `packet_count`,
  and 303 `block_skipped`. In a second run the new one gave neither in 103,724 blocks, though 1,044 of them did not fit by the old rule.

**Fix.** A packet is dated from its own sending. That changes nothing for one that was not overtaken.

**Test.** `CheckerTest.N1685_*`. A count that is one too high beside an overtaken packet is still caught, and so is a block that ends just before that packet was sent.

**A second rehearsal** had 65 `packet_count`, 50 of them on one machine. All 19 that it printed read as above. A `policy_count` in that machine's pool, 8 ms after the printed ones,
would follow if the checker gave the pool the packets that it denied their blocks; that is reasoned only. Another machine's 76 `block_skipped` came with no `packet_count` at their time, and this does not explain them.
