# V903: A function that sends from a page and then rewrites it changes what the receiver reads, and all is clean.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on 0.7.0. A relay used `sendfile` from one page, and the receiver read other bytes in 38 of 40 datagrams.

**Cause.** Between namespaces of one server, Linux passes such pages by reference, right up to the receiver's `recv`. Each tap copied what the page held at that moment.

**Fix.** What a tap logs is what goes on. Before it reads a frame that Linux has marked as having shared or zero-copy pages, it has Linux copy all of it (`programs/lent_pages.h`). Later taps find a plain frame.
Every tap does so, since a link can play the same trick at the exit. It comes before the frame is matched, since a VNI can lie in such a page too. If the copy fails, the frame is counted as unlogged.

| Other option | Why not |
|---|---|
| Call such a frame never clean | Any file server would lose its verdicts, and a function could hide behind it. |
| Copy every frame that has pages | Nearly all TCP and most cards' frames have them, so the cost below would be everyone's. |

**What it relies on.** Linux's mark. Before the fixes for CVE-2026-43284 and its variants, spliced UDP lacked it, and GRO could lose it. By that CVE's record the first came in 6.1.171, 6.12.87 and 7.0.5.
On a kernel without them, a function that shares it can write to any cached file that it can read, so that server can no longer be trusted anyway.

**Cost.** A frame with no pages pays one test. One with pages pays one read of the kernel's memory, or three if it is merged. One TCP connection that used `sendfile` through a router and three taps went from 4.4 to 5.0 Gbit/s to 4.0 to 4.4.
Its sender's CPU went from 0.6 to 0.8 ns a byte. With `send` it was 4.3 to 5.4 before, and 4.8 to 5.2 after. Those are three runs of 2 s each, on four cores of a busy machine.
A merged frame needs up to 128 KiB in one piece, so a host with fragmented memory may read `tap_overflow` for such senders. We saw none.

**Test.** `LentPagesTest.V903_*`, also on Debian 12's kernel. `tests/bugs/field/relay_rewrites_delivered_packets_clean.py` is the tester's script. It has no mark, since it has not had 20 runs under load.

**Why it is open again.** A second model read the argument under "What it relies on", and did not accept it. As it recalls that CVE, a write to cached files needs ESP or rxrpc, and privileges.
So an older kernel that blocks those can still be trusted, and there a plain UDP `sendfile` still evades the taps. That was not run. Its proposal is to copy every frame with pages that is not TCP.
