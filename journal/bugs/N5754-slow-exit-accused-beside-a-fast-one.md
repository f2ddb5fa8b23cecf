# N5754: On a switched link, a long queue on the way to one exit reads as drops while another exit is fast.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), [reviewing](../test-reviews-cloud-and-reloads.md) the fix of [N5301](N5301-idle-exit-holds-up-the-chain.md).

**Cause.** That fix was for idle instances, but cut the limit to 0.8 s for busy ones too. A queue that kept its order and lost nothing was accused of every packet that it held for longer.

**Rule.** The limit of 0.8 s holds only while, for 0.8 s, no packet of that sender and direction has come out late, that is after more than 400 ms.

**Test.** `Excuses.N5754_*`, seen to fail without the fix.
