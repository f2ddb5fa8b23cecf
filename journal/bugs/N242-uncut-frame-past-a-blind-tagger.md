# N242: merged SCTP or IPv6 UFO reads as tampering if it passes while the tagger is down or its ring is full, and is cut after a witness

Status: fixed

**Found by.** A developer (a model), as what is left of [N121](N121-cut-in-an-unknown-way.md).

**How it showed.** With the tagger paused and its ring full, 600 honest datagrams gave 5,092 `inject`, 106 `drop` and 14 `modify`. With the tagger killed, each of 200 was a `drop`.

**Cause.** A tagger that logs nothing did not say that a frame was of that kind, so the later points got no budget. After a tagger's restart the pieces were excused already, but not the loss of the whole frame.

**Fix.** By a developer (a model), in two parts.

- **A full ring.** The program counts such frames apart from its other losses, and a source's reader tells them as *uncut*. So the excuse still comes from where no link can ask for it.
- **A dead tagger.** A tap marks a frame that it logs whole, in its envelope. If a marked frame that the tagger never logged goes missing, and the tagger was blind then, it is not called dropped.
  That excuses no other packet, so a link gains nothing by making such frames.

Two other ways were not built. To lend every budget of the tagger's would let one tap's trouble excuse losses on hops that are not beside it. For the other, and what is left,
see [N491](N491-uncut-frame-past-a-detached-tagger.md). We had thought that a mark needs a new field in a run. Two of the envelope's flags were never set together.

**Test.** `tests/bugs/kernel/ipv6_ufo_is_cut_after_a_witness.py` with `--full-ring` and `--dead-tagger` failed before. `--dead-tagger --drop` guards against hiding.
`ReaderTest.OnlyThereAreSuchFramesToldApartWhenTheRingIsFull`.

**Cost.** A record has only the sum of the two counts, so several gaps that are read together may each be taken to hold the same uncut packets. IPv4 UFO that meets a full ring counts as uncut too.
Either lends more than was needed, but never more than the source missed. The changed programs use no new helper, and were loaded only on Linux 7.3.

**Since replaced** by [aliases](../ids-that-linux-chooses.md). The same script tests it.
