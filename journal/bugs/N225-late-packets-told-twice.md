# N225: after a change of verifier, late packets that were told as drops are told again as injections

Status: fixed

**Found by.** A tester (a model), on the real programs. `9bb1a7a` has it too.

**How it showed.** A link held 3,000 packets for 12 s, and the verifier was killed meanwhile. 1,976 were also told as injected. A steadily late link got sure `modify` findings.

**Cause.** A checkpoint listed 1,024 losses for each hop, and a verifier remembers 65,536. Of the rest it kept only a time, which added `drop` to a finding's readings.

**Fix.** It lists 4,096, and counts the told ones that it has no room for (`ForgottenDrops`). So many extra packets at that hop, within 30 s, read `late_or_injected`. Any more are findings.
A `modify` there also lists `drop` and `inject`.

No bounded memory can tell every late packet from an injected one. An excuse by time alone would have let a tap's restart or a flood hide injections, so only
packets that were told as dropped count. A Bloom filter would raise the threshold about tenfold for the same bytes, and was not built.

The first version also counted the excused packets that share a finding's blame, so one drop in a tap's overflow could excuse thousands of injections after a replay. A reviewer (a model) saw that on the
real programs, as N312. Only a packet's own finding counts now, but for the listed losses that a replay takes over. `Overflow.WithOneDropInItExcusesNoLaterInjectionUnderANewOwner` shows it; the live run was not repeated.

**Test.** `NextOwner.MoreLatePacketsThanACheckpointListsAreEachToldOnce` and `NextOwner.ThoseThatAreNotListedExcuseNoMoreThanTheirNumber`.

**Cost.** Up to 37 KB a hop in the checkpoint of a chain that is losing many packets, where it was 9 KB. A link that has been told to drop over 4,096 packets in 30 s can, after a replay, have
one injection read `late_or_injected` for each further drop. Its block is not clean, and raises an incident.
