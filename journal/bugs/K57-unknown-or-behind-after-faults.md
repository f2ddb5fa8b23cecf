# K57: Under faults, blocks are rarely of unknown contents, or readers behind, for too long afterwards

Status: open
Class: LATE

**Found by.** The project's own list of known wrong answers.

**How it showed.** In the batch of 100,000 simulated seeds in [two-gates.md](../two-gates.md): 31 seeds with a verdict of unknown contents
that the audit cannot justify, 15 of them `no_evidence` after the faults, and 9 others, most of them readers that were behind for 15 s.

**Cause.** Several, traced in fresh seeds: a doubt told with the wrong reason ([N222](N222-doubt-with-wrong-reason.md)), an idle chain that had been displaced
([N220](N220-displaced-idle-chain.md)), and a tap that waited out a lost call ([N221](N221-lost-news.md)). The audit also began to count evictions too late if readers were slow to recover.

**Fix.** Those are mended. Three of 21,000 seeds are left, where 40 of 100,000 were: 6014422, 6014828 and 6016110 at commit `b89934c`. They are not traced. The first is a
`no_evidence` at the firewall, the second an `identical_copies`, and the third has readers behind. Forty stories of dense tampering among copies, with no fault, did not show the first.

**Tried again** at `78572f1`: 7,000 seeds from 8,000,001, and 3,000 with small logs.

| Seeds | What | Played |
|---|---|---|
| 8000974, and 7000167 with small logs | Readers behind. A tampered chain of 200 packets/s had logs of under 46 KB, and read `no_evidence` throughout. In the first it did so before the faults that mattered. | 90 stories with logs of 8 to 90 KB, with and without tampering or an outage, were never behind for long. |
| 8003811, 8006164 | `no_evidence` at the firewall. In the first, a replay on the first link followed in the same connection, so a blocked packet probably had a rival (`Pairing::has_rival`). | 160 stories of dense replays, inline and passive, did not show it. |

**Traced** in 42,000 seeds from 10,000,001 at `506842e`, of which 15 had unknown contents without cause and none had readers behind. Twelve were the `no_evidence` at the firewall, which was
[N710](N710-early-copy-taken-for-a-return.md) and had nothing to do with replays. One was [N711](N711-taken-for-a-copy-from-the-future.md), and one [N712](N712-early-packet-counted-as-forged.md).

One is left, 10012145. A keepalive is lost at a witness that is down, and the tagger stalls before the wait for it is over. A stall extends that wait, so the copies that the tagger sends on waking join the lost one's
group, and their block reads `identical_copies`, though the witness has been back for 7 s. That the copy had left the tagger before the stall is not in its log, so no fix was tried.

**Test.** `LongPauses.K57_ACopyThatATapLostSpoilsNoBlockLongAfterItIsBack`. Nothing shows the readers that were behind.

**Cost.** None yet.

**Since.** None of the 26,000 fresh seeds of [U13](U13-27-100-000-fresh-simulated.md) after N2500 had readers behind, or unknown contents without cause. Nor had 400 with small logs.

**Test of what is open.** `Simulations.Open_N1802_*`, whose seed 73100027203 has unknown contents 10 s after the last fault. No seed is known in which readers stay behind, so no test shows that.
