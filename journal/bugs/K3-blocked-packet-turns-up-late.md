# K3: A packet that was counted as blocked and is tampered with once its block has been judged is told as a stray, and that block may stay clean

Status: open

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

A fourth developer (a model) mended the part that can be. The verifier vouched for a block even when it had already seen the packet further down, if the block was still open or
awaited its MAC. Such a block is now `late_or_injected`, and the finding stays a stray. So the limit is no longer 100 ms, but the block's verdict, or a little before it. A packet
that is let go late and then dropped counts only if it has no copies. The last idea, to call a connection's blocked packets unknown once one has come out after all, was not built.
In story 4984 none comes out until the stream ends, a first deed would still be vouched for, and an honest firewall that is sometimes slow would stop reading clean.

**Test.** `ABlockThatIsStillOpen.*` for what is mended. `Played.Open_K3_TheBlockOfABlockedPacketThatIsLedRoundIsNotVouchedFor` and
`Played.Open_K3_TheBlockOfAPacketThatIsLetGoLateAndDroppedIsNotVouchedFor`.

**Cost.** Whether such a block is vouched for can depend on how soon its MAC was confirmed.
