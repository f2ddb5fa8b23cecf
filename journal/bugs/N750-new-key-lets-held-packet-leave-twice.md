# N750: for 30 s after a new key, a held packet could leave a NAT twice without a finding

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Five datagrams entered a NAT 5 s after a new key. Each left translated after 5 s, and as it had entered after 7 s. The blocks of the second ones were clean.

**Cause.** Each change of settings began new ties, which had to allow for lookalikes that they had not seen enter. So the fix of [N630](N630-held-packet-leaves-twice.md) did not apply for 30 s.
The same fresh start caused [N740](N740-new-key-frees-sequence-offset.md) and the three forms of [N741](N741-new-key-accuses-shifter-of-acks.md), though the witness had seen every packet.

**Fix.** The ties last through new settings if the function's name, addresses, witness and `allow` stay. They know packets by digests of their own. Only the logs begin anew: a change to a packet that entered
under earlier settings is excused as before, since no log can undo it. This alone made all five of the tester's scripts pass, and a stream that changes its offset after a new key now reads `modify`.

The ties keep their first key. Bytes are compared before a change is allowed, and the logs' digests have the new key, so whoever knows the old one can at most bring a block into doubt. That is from reading, and was not tried.
If the function's own settings change, the ties still begin anew, and for 30 s such a second packet is in doubt ([N751](N751-held-lookalikes-leave-twice.md)).

**Test.** `tests/bugs/verdicts/held_packet_still_leaves_twice.py` and `HeldPackets.OneThatEntersAfterANewKeyMayNotLeaveTwiceEither`. `NewKeys.*` plays the tester's other finds and their opposite deeds.
`HeldPackets.OneIsFollowedThroughANewKeyAndANewPermissionInEitherOrder` guards the ties that end.

**Cost.** One more digest on each side for each packet that is tied. It was not measured. A NAT that is replaced at the same address, and forgets its connections, is now judged the same with a new key as without one.
