# N227: an inline exit discards packets that it cannot send, and their blocks are clean

Status: fixed

**Found by.** A tester (a model), on the real programs. `9bb1a7a` has it too.

**How it showed.** The exit had no route to the egress for 5 s, and discarded 2,500 packets. Every block was `clean`, and there was no incident.

**Cause.** A failed send only excused a packet that the next point missed, and no point follows the exit.

**Fix.** Every block that was in the chain while the exit failed to send is `tap_overflow`, since the lapse does not name its packets. It excuses no finding.

**Test.** `Homes.NoBlockIsVouchedForWhileTheExitFailsToSend`. The reference of the `Histories` tests called such a doubt causeless. It now allows one around such a lapse, and demands one for the packet that was lost.

**Cost.** One failed send costs the chain's blocks of that moment their coverage.
