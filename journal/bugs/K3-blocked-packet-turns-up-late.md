# K3: A packet that was counted as blocked and is tampered with later is told as a stray, and its block may stay clean.

Status: limit
Class: CLEAN

**Found by.** The project's own documents. A developer's seeded test of permissions (a model's) met it once in 2,400 stories.

**How it showed.** A link leads the packet round the function late, or the function lets it go late and a link then drops it.

**Cause.** The block is judged once its blocked packets have been awaited for 100 ms.

**Fix.** No fix can be whole. A link can keep a copy of any packet that enters a firewall, and play it further down at any later time. Until
then the logs are those of an honest policy drop, and the block's final verdict is due within 2 s. Waiting the full 3 s would make nearly
every block late, since most hold a blocked packet, and would only move the limit. The deed itself is told.

A second developer (a model), who did not write this argument, checked it and agrees. An honest block and this one have the same logs until
the packet turns up, so any rule that vouches for the one within 2 s vouches for the other. What it leaves was weighed and not built. A stray's
`range` is in its own flow, so naming the block needs a new field in the saved verdict. The stray already names the connection. Saying less
would help one case: a firewall that takes 1 s from its first packet has that second's packets counted as blocked (keepalive story 4984).

A third developer (a model) traced that story and one like it, and built nothing. The witness takes the first 14 copies for blocked, and from then on each copy
seems to pass at once. So a later deed is put in the block of a second later, and its own block reads clean. Until the stream ends, the logs are those of a quick firewall
that blocked 14 copies. Holding blocks back for that would keep every lone keepalive that was once blocked from reading clean. Where a function has shown that it is slow, its witness
already waits up to 600 ms, and a blocked packet with copies in flight is awaited 400 ms more.

A fourth developer (a model) narrowed it. The verifier vouched for a block even when it had already seen the packet further down, if the block was still open or
awaited its MAC. Such a block is now mostly `late_or_injected`, and the finding stays a stray. The last idea, to call a connection's blocked packets unknown once one has come out after all, was not built.
In story 4984 none comes out until the stream ends, a first deed would still be vouched for, and an honest firewall that is sometimes slow would stop reading clean.

That change doubted honest blocks ([N810](N810-slow-link-doubts-a-let-go-packet.md)). A tester (a model) also showed that it missed 32 to 44 of 64 packets that were held for 0.45 to 0.6 s
and then dropped: the drop was saved, and after it the block as `clean`. The guess that the block did not wait for the extra packet was wrong. Once a witness has learnt that its function is slow,
the verifier counts the packet as blocked before the witness lists it, and only listed ones were followed. Now both are, and that script found none.

**Reopened.** Deciding by counts lost that narrowing, and a model that reviewed the known bugs of 144d76e4 saw it: the proof covers a block that has had its verdict, but one that was still open was vouched for too.
`ABlockThatIsStillOpen.*` passed only because its one packet's run was long. Played at 30 places in a stream, with the packet 0.6 s late, blocks that were still open read clean whether it was led round, dropped or altered.

**Fix of that part.** The core follows each packet that a function lets out after it counted as blocked (`decide/released.h`), also across a checkpoint. A block that is open at that time waits for its fate.
If it does not arrive unharmed, or if a blocked packet's bytes are extra below, the core says that it has returned. It no longer knows the packet's place, so the verifier doubts each block that has no verdict, has a packet blocked by
that function, and is of that connection or the pool. Behind a NAT it doubts those of any connection. A packet that arrives costs nothing, however slow the links below are.

**Not chosen.** Doubting on each finding that names no packet of the tagger's needs no new state. But a proxy's lost packets would doubt the pool, and the block would not wait for the 400 ms in which a drop is proven.

**What is left** is the limit: the packet turns up after its block has closed, and the block is judged before the deed is proven. If the packet has copies, see [K2](K2-blocked-copy-led-round.md).

**Test.** `ABlockThatIsStillOpen.K3_*` fails without the fix. `Played.Open_K3_TheBlockOfABlockedPacketThatIsLedRoundIsNotVouchedFor` and
`Played.Open_K3_TheBlockOfAPacketThatIsLetGoLateAndDroppedIsNotVouchedFor` show the limit, which [the manual](../../docs/reference/verdicts.md#when-a-late-packet-is-a-dropped-one) states.

**Cost.** 40 bytes for each such packet while it is in the chain. A checkpoint of edition 5 does not hold them. Whether a closed block is vouched for can depend on how soon its MAC was confirmed.

**Reviewed.** A second model accepts the proof for blocks that are already judged. For a block that is closed but not yet judged it calls the limit a choice, and not proven.
