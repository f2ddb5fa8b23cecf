# N163: a long pause of an inline witness got an honest NAT or firewall accused

Status: fixed

**Found by.** A tester (a model), on the real programs. `9bb1a7a` has it too.

**How it showed.** After a pause of 5 s, the firewall's resets and ICMP errors read `inject`. After one of 33 s, a NAT's packets read `drop` and `inject`.

**Cause.** A copy was dated by its packet's arrival at the socket, so it was given up as old before the function had had the packet.

**Fix.** A copy is dated by when the function is handed the packet, and does not age while the tap stalls. That date also shows the silence after which
a NAT may have forgotten a connection. A function that itself stalls for over 4 s and then rejects a packet was accused in the same way. Such an answer
is now of unknown contents, if its numbers fit a trace.

**Test.** `PausedWitness.DoesNotAgeThePacketsThatWaitForIt` and `Lookalikes.AForgottenPacketMayBeRejectedOnce`. The tester's two scripts pass.

**Cost.** With `reject`, a trace has one more entry in its index.
