# N5250: Junk that overloads one tap can make the taps before its link shed the chain too, so drops there get no finding.

Status: open
Class: CLEAN

**Found by.** A developer (a model), by reading. It was not shown on real programs.

**Cause.** A tap with no time sheds a chain, and all the chain's other taps followed it, since packets that only some points have logged are dear to decide. Those taps may have had room.
Their lapses then excuse any drop of that time. The blocks read `tap_overflow`, and the tenant gets an incident.

**Mended in part.** An order says how many packets the flooded tap has, and a tap with under a third as many [goes on watching](../overloaded-server.md#junk).

**Left.** Junk of under twice the chain's own rate still blinds every tap, if it is just what takes one of them past its limit. A closer bound would fail honest floods, since taps take their rates at different moments of a burst.
The verifier could compare exact counts, and order only those taps that have as many. Taps of one process would then have to wait for it, and each cut would cost more.

**Tests.** `WatchedPumpTest.N5250_*` and `ShedOrders.N5250_*` show what is mended. None shows what is left: a tap's rates come from the kernel's counts in real time.
