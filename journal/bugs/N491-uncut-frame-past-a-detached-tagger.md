# N491: merged SCTP or IPv6 UFO reads as tampering if it passes while a running tagger's filter is off, and is cut after a witness

Status: fixed

**Found by.** A developer (a model), as what is left of [N242](N242-uncut-frame-past-a-blind-tagger.md).

**How it showed.** With the tagger paused and its filter removed, 200 honest datagrams gave 200 `modify` and 400 `inject`. From the code, the same holds behind a function with `may_send` whose witness is blind.

**Cause.** Nothing counts those frames at their source. The pieces are extra packets at a hop whose own taps were well, and only a tagger's restart excuses those.

**Fix.** [An alias for each packet whose id Linux may have chosen](../ids-that-linux-chooses.md). A packet that did get a new id is of unknown contents.

**Test.** `tests/bugs/kernel/ipv6_ufo_is_cut_after_a_witness.py --detached`; `CuttingTest.MergedSctp`, under `make test-kernel`.
