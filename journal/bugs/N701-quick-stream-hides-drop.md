# N701: a link that lets a keepalive overtake by 20 ms can hold one of its packets for 10 s with no finding

Status: limit

**Found by.** A tester (a model). It is a consequence of letting streams overtake ([N474](N474-quick-keepalive-accused.md)).

**How it showed.** A link delayed all but a keepalive of 20 a second by 20 ms, dropped one copy and replayed it 10 s later. The blocks were `identical_copies`, with no finding.

**Cause.** The copy is listed as missing. But a later copy keeps its own arrival only if the packet before it has come, and in a quick stream that has not. So each pays the debt of the one before.

**Fix.** None. One was built and taken out again. It held that a quick stream is never slower than the other packets: once they had overtaken an owed copy, that took no arrival that a later copy might have.
The drop was then told in six stories of six. But an honest chain with 30 ms of jitter got three false drops in `MixedTroublesWithCopies.NoFalseAlarmWithPauses/1` (seed 26), which passes without the rule.
Together with the rule tried for [N703](N703-queue-fills-beside-keepalive.md), `NoFalseAlarm/1` failed too, and that one was wrongly blamed alone at first.
Probably jitter lets a first copy overtake, so that its stream is taken for quick, though later copies fall behind. That was not traced.

The same rule for every stream raised the wrong ones of 3,000 keepalive stories from 57 to 73, nearly all where a link holds many copies for 300 ms. It did hardly better if only one copy was owed.
Neither mended [N706](N706-lead-hides-held-copy.md).

**What is left, now that the verifier is [deciding by counts](../deciding-by-counts.md).** We hold that this is a limit. Give each exit during the hold to the copy before its own.
Every copy has then left within one period, 50 ms, and the held one's arrival makes the count balance. An honest link may delay one connection by that much, so it would leave the same logs. None of those blocks is vouched for.
Checked by a reviewer (a model) that did not write it.

**Test.** `StreamTiming.Open_N701_AQuickStreamHidesNoDrop`.

**Cost.** None.

The proof was checked by a reviewer (a model) that did not write it.
