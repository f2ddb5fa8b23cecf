# N752: after a new key, packets that a function holds for 700 ms while others pass read `late_or_injected`

Status: fixed

Ended by [new-keys.md](../new-keys.md). Test: `NewKeys.N752_*`. What follows is from before that.

**Found by.** A developer (a model), in a played chain, while testing [N750](N750-new-key-lets-held-packet-leave-twice.md). It was not tried on the real programs.

**How it showed.** A function with `may_drop` takes 700 ms for one connection and no time for others. After a new key, about 130 blocks read `late_or_injected`, until the traffic ended 17 s later.
With no new key none does. Nobody is accused, and no block is wrongly clean.

A later sweep showed the same with no new key, for as long as the traffic lasts, if the function takes 500 ms.

**Cause.** The verifier gives a packet up 400 ms after it is overtaken. `Witness::may_be_slow` waits up to 600 ms before it lists one as absent, and 1.2 s for 30 s after a log begins.
A packet that leaves in between is missing and not listed, so it may have been altered. Its neighbours' late arrivals count as its rivals (`Pairing::has_rival`), which makes its block `no_evidence`.
Its own arrival is then a stray `late_or_injected`. It is not the ties: the counts are the same whether they last or begin anew.

**Fix.** None. Three were built and measured, with six seeds for each delay. Each mended this bug's test.

| Attempt | Why it was not kept |
|---|---|
| A late arrival is no rival | The packets count as blocked, as listed ones do. So [K3](K3-blocked-packet-turns-up-late.md) spreads: of 24 that the last link then dropped, 21 had their blocks vouched for, against none before. |
| The verifier waits 1.2 s for any unlisted packet at a function that may drop | It mends 500 ms too, and counts nothing as blocked. But with no new key, 24 of 24 packets that were altered after 700 ms had their blocks vouched for, against 6 before. Such a function's changes are also told 0.8 s later. |
| The same, only for 30 s after the witness's log begins | The doubt moves to packets that take 1.3 s: 878 records, against none before. |

The second is the right idea once K3 is mended. The sweep also found [N861](N861-one-change-accuses-late-neighbours.md).

**Test.** `NewKeys.Open_N752_SoIsOneThatOtherPacketsOvertake`.

**Cost.** None yet.
