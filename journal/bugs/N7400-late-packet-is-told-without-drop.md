# N7400: among thousands of late packets, one that is late at two hops is told as an injection, with no `drop` among the alternatives

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in [a rehearsal of the whole fleet](../fleet-with-faults.md) whose machines had no idle core. The lab kept packets for seconds at each hop, and its checker objected 286,000 times.
`bench cluster --attach kernel --servers 14 --chains 80 --rate 16000` on one core showed the same in two runs of six.

**How it showed.** As a sequel: `inject at ids or modify at ids or reroute at ...`. The hop had really kept that packet too long, so no honest hop was accused and no packet was counted twice. But what it had done was not in the list.
In simulated time, with 100 packets/s and every hop holding most of them for 4 s, 1,979 of 7,999 findings were so.

**Cause.** A packet that has been told as dropped is a stray when it turns up. Past 8,192 missing and extra packets, a stray's second loss is only counted. The hop still recalls that it lost those bytes.
But the teller set that aside whenever the same bytes were missing by name, since it then expected to pair the two. Here they were missing at the first hop, and not at this one.

**A wrong guess.** We first took it for the cap of 100,000, and one hop that holds. That story was told rightly.

**Fix.** An extra packet that its hop has lost lists `drop` whenever the matching may have forgotten the loss.

**The checker was wrong too.** It gave a held packet a sequel only beside a record of lost evidence. The manual also allows one in such a flood, and in a count, whose record comes only when it ends. It now allows those two, and nothing else.

**Left.** We did not run the rehearsal again at that load, so we do not know that these were all of its false findings. Its other objections are [N7402](N7402-starved-lab-loses-track.md).

**Test.** `Floods.N7400_*`, whose story failed without the fix, and `CheckerTest.N7400_*`.
