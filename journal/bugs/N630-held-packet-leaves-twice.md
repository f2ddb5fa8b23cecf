# N630: a held packet that left a NAT translated could leave again unchanged, without a finding

Status: fixed

**Found by.** A tester (a model), as a lead. A developer (a model) showed it on the real programs.

**How it showed.** A function with `nat` and `may_drop` let five datagrams out translated after 5 s, and as they had entered after 7 s. The first were in doubt, and nothing told of the second.

**Cause.** After 4 s, or a change of settings, a changed packet was excused without being ticked off. The witness still awaited it, and took the copy for its return.

**Fix.** A packet that has been given up and then leaves changed may not leave as it entered too. The witness must know which packet that was: it left as its connection does, or it has no lookalike
and the log is over 30 s old or the chain's first. Earlier settings' ties tick off what they tie.

**Test.** `tests/bugs/verdicts/held_packet_leaves_twice.py`, `HeldPackets.OneThatLeftTranslatedMayNotLeaveUnchangedToo` and `Lookalikes.AForgottenPacketThatLeftChangedMayNotLeaveAsItEnteredToo`.

**Cost.** One more search for a late packet. Where the witness does not know which it was, the first one's block has unknown contents, and so has the copy's since [N751](N751-held-lookalikes-leave-twice.md).
