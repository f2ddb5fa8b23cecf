# N7051: A count dates a drop that was done during a tap's lapse at the lapse's end.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in `bench overload` once [taps shed apart](N5250-junk-blinds-taps-before-its-link.md). The checker rejected four strays, each `drop` at `tagger>firewall`.
Their numbers were those of the link's real drops (2, 3, 1 and 1), but their ranges held few or none of them.

**Cause.** A lapse is an allowance for its count of packets, and a real drop uses one up like any other. So the packet that is left over is the last of the lapses' own, and the finding had that one's time.
The core already gave such a finding the whole time of the gaps.

**Fix.** The range reaches back through the allowances that are used up and overlap (`Allowances::earliest_for`). Injections get the same.

**Test.** `CoarseLapses.N7051_*`, whose range began 2 s after its drop before the fix.

**Cost.** None.
