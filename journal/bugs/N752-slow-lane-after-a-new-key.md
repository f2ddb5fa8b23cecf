# N752: after a new key, packets that a function holds for 700 ms while others pass read `late_or_injected`

Status: open

**Found by.** A developer (a model), in a played chain, while testing [N750](N750-new-key-lets-held-packet-leave-twice.md). It was not tried on the real programs.

**How it showed.** A function with `may_drop` takes 700 ms for one connection and no time for others. After a new key, about 130 blocks read `late_or_injected`, until the traffic ended 17 s later.
With no new key none does. Nobody is accused, and no block is wrongly clean.

**Cause.** Not proved. It is not the ties: the counts are the same whether they last or begin anew, and if the function changes nothing.
Likely, `Witness::may_be_slow` lifts its limit of 600 ms for 30 s after a log begins, so such a packet is not listed as absent, and the verifier gives it up by itself.

**Fix.** None. Keeping the ties, which has since been undone, did not help. The longer wait keeps identical packets from being taken for later copies, and there was no time to replace it safely.

**Test.** `NewKeys.Open_N752_SoIsOneThatOtherPacketsOvertake`.

**Cost.** None yet.
