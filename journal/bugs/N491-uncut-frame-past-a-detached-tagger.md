# N491: merged SCTP or IPv6 UFO reads as tampering if it passes while a running tagger's filter is off, and is cut after a witness

Status: open

**Found by.** A developer (a model), as what is left of [N242](N242-uncut-frame-past-a-blind-tagger.md).

**How it showed.** With the tagger paused and its filter removed, 200 honest datagrams gave 200 `modify` and 400 `inject`. From the code, the same holds behind a function with `may_send` whose witness is blind.

**Cause.** Nothing counts those frames at their source. The pieces are extra packets at a hop whose own taps were well, and only a tagger's restart excuses those.

**Fix.** None. The first witness could lend the later points a budget for each marked frame while the source is blind. That was not built, since the first link could then make such frames, and so hide an injection
behind the firewall. A sound excuse must name the pieces. That needs a second digest of every IPv6 fragment, without its id, and cannot be had for SCTP, whose borders no program can read.

**Test.** `tests/bugs/kernel/ipv6_ufo_is_cut_after_a_witness.py --detached`.

**Cost.** None.
