# N121: merged SCTP, or an IPv6 datagram that a guest leaves to its host to fragment, read as tampering if it passed a witness whole and was cut later

Status: fixed

**Found by.** A developer (a model), while fixing F68. Before that fix this case was `unverifiable`.

**How it showed.** One tap logged the frame whole, and the next logged its pieces: a `drop` and an `inject`.

**Cause.** Linux chooses the id of such IPv6 fragments only as it cuts, and keeps the borders of SCTP packets where a program cannot read them. A tap behind a link must log the frame all the same,
or the link could inject such frames and buy excuses (F68).

**Fix.** The excuse comes from where no link can ask for it. A tagger, or a witness behind a function with `may_send`, reports such a frame as a new kind of lapse, *uncut*. The verifier gives each later point
a budget of that many packets, for 400 ms. A link's own such frame is still an `inject`. What was left is [N242](N242-uncut-frame-past-a-blind-tagger.md).

We did not have the tagger cut such frames through its hold device, since that changes them and fails in a pause. To leave a fragment's id out of the digest would let a link kill datagrams unseen.
The build machine has no SCTP, so that part is from reading.

**Test.** `tests/bugs/kernel/ipv6_ufo_is_cut_after_a_witness.py`, also with `--function`, failed before. `--inject` guards against hiding. It replaces a test that asked two taps for the same bytes, which none can give.

**Cost.** Such packets are never clean. As before F68's fix, a budget that they do not use can excuse as many real losses of that moment, which then read `unverifiable`. A verifier that takes over
is given the whole budget again. The tap protocol has one more kind of lapse.

**Since replaced** by [aliases](../ids-that-linux-chooses.md). The same script tests it.
