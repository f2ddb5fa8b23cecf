# G4: a tagger on a port of a switch in user space doubles the tenant's packets

Status: fixed

**Found by.** A tester (a model), with Open vSwitch's user-space datapath: 565 answers to 500 pings.

**Cause.** The switch reads the port through a packet socket, which got a held frame before the tagger and again on its way back.

**Fix.** [The kernel holds the frame](../holding-in-the-kernel.md), and gives it back behind the captures. At such a port a hold has no effect, so the tagger holds nothing,
says so in `status`, and makes the chain a neighbour's guest.

**Test.** `tests/bugs/kernel/user_space_switch_doubles_packets.py` and `ObstructedGatesTest.NothingIsHeldAtThePortOfASwitchInUserSpace`.
