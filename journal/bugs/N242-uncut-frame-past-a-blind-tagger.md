# N242: merged SCTP or IPv6 UFO reads as tampering if it passes while the tagger is down or its ring is full, and is cut after a witness

Status: open

**Found by.** A developer (a model), as what is left of [N121](N121-cut-in-an-unknown-way.md).

**How it showed.** As N121.

**Cause.** A tagger that logs nothing cannot say that a frame was of that kind, so the later points get no budget.

**Fix.** None. To lend every budget of the tagger's to all later points would let one tap's trouble excuse losses on hops that are not beside it, against promise 4. The witness could mark the whole frame in its log,
so that the verifier lends a budget once it has excused that very frame. That needs a new field in a run, and was not tried. Turning off `tx-sctp-segmentation` or UFO at the sender avoids it.

**Test.** `tests/bugs/kernel/ipv6_ufo_is_cut_after_a_witness.py --dead-tagger`.

**Cost.** None.
