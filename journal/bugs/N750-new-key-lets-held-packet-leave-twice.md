# N750: for 30 s after a new key, a held packet can leave a NAT twice without a finding

Status: fixed

Ended by [new-keys.md](../new-keys.md). Test: `held_packet_still_leaves_twice.py`. What follows is from before that.

**Found by.** A tester (a model), on the real programs.

**How it showed.** Five datagrams entered a NAT 5 s after a new key. Each left translated after 5 s, and as it had entered after 7 s. The blocks of the second ones were clean.
Since [N751](N751-held-lookalikes-leave-twice.md) they read `tap_overflow`, with unknown contents. With no new key each is an `inject` finding.

**Cause.** Each change of settings begins new ties, which must allow for lookalikes that they have not seen enter. So the fix of [N630](N630-held-packet-leaves-twice.md) does not apply for 30 s.

**Fix.** None. One was built (78b5c1c) and undone.

The ties lasted through new settings if the function's name, addresses, witness and `allow` stayed. They knew packets by digests of their own, under their first key. Only the logs began anew,
and a change to a packet that had entered under earlier settings was excused. That mended this bug, and by itself N740 and N741 too.

A second tester (a model) then found four regressions, two of them false cleans in plain use. They are worse than this bug, and there was no time to have a repair tested.
Both causes come from ties that hold packets of two logs, and a next attempt must handle both:

1. **A packet is taken for a copy from before the change.** The ties chose the oldest copy, which had been blocked or lost. `Witness::leave_tied` excused the packet as late,
   and nothing ticked off or doubted the copy in the new log. That one was then a policy drop ([N753](N753-retry-counts-as-blocked.md)) or a `drop`
   ([N755](N755-opened-firewall-accused.md), [N756](N756-new-vni-accuses-nat.md)). Where copies from both sides of the change fit, the new log's must be ticked off or in doubt.
   This includes a change of `may_drop` or of the VNI, at which the ties lasted too.
2. **A piece holds bytes from both sides of the change.** Only the new log's packets in `tie.entered` were counted as untied. One in `tie.unfinished` got no edit and no lapse,
   so its last piece alone vouched for it ([N754](N754-harmed-piece-reads-clean.md)). Each new packet whose bytes such a piece holds needs one or the other.

The attempt's own tests had no retry of a blocked packet and no segment cut across the change. It also cost one more digest on each side for each tied packet.

**Test.** `tests/bugs/verdicts/held_packet_still_leaves_twice.py` and `HeldPackets.Open_N750_OneThatEntersAfterANewKeyMayNotLeaveTwiceEither`.
`NewKeys.*`, `HeldPackets.OneIsFollowedThroughANewKeyAndANewPermissionInEitherOrder` and the scripts of N753 to N756 pass today, and guard a next attempt.

**Cost.** None yet.
