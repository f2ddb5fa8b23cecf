# N3227: If its name server rotates a receiver's two addresses, a lone gateway tries only the one that hangs, for ever.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 73ce32a2.

**How it showed.** push.md: "Each incident arrives at least once", and a receiver that fails is tried "at each of its addresses in turn".
A webhook's name has two addresses, and one server hangs. The name server changes their order with each answer. There is one gateway, as in the default cluster.
In 80 s the hung server got 7 connections, and the sound one none (2 of 2 runs). Debian's dnsmasq rotates so by default, and gave the same (1 run). When its first answer began with the sound one, the incident came at once.
In the control the order stays, and it came in 12 s. 518afbab does not have it: it came in 12 s.

**Cause.** Only read. It came with the fix of N2824. `first_address_` is an index into the latest answer. Each failed try adds one to it and asks the name server again, and the two steps cancel.
[N3220](N3220-gateways-all-try-hung-address.md) and [N3223](N3223-silent-first-address-delays-pushes.md) are of that index too.

**Test.** `tests/bugs/clients/rotating_names_undo_next_address.py`.

**Fix.** That of [N3220](N3220-gateways-all-try-hung-address.md). The same script is now marked as fixed.
