# N6603: if a whole verdict group stands still unawares while a verifier is cut off, its stale chains read as current

Status: open
Class: WRONG

**Found by.** A tester (a model). By its code, ee3e5331 has it too; that was not run. It is the rest of what [N432](N432-suspended-control-machine-says-current.md) left.

**How it showed.** In simulated time, all five replicas stood still for 5 s without their clocks knowing, as a paused virtual machine that has them all may. The verifier was cut off.
For up to 2 s after they woke, a stream said `behind: false`, and lacked a verdict of up to 6.7 s ago. With the verifier in reach, no age was too small in the one run.

**Cause.** The leader ages the verifier's last report by its own clock, and its followers, whose clocks stood still too, confirm that it leads.

**Fix.** None yet. A gateway that polled before the standstill could see the leader's clock lose against its own, and add that to older reports. A gateway's first read has no such mark:
its messages are the same as with no standstill. So that part may be a limit, unless gateways read every leader's clock all the time. No second model has checked this.

**Test.** `StillLedger.Open_N6603_UnderstatesNoAgeWhenAllItsReplicasWakeTogether`.
