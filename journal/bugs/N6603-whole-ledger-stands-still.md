# N6603: if a whole verdict group stands still unawares while a verifier is cut off, its stale chains read as current

Status: fixed
Class: WRONG

**Found by.** A tester (a model). By its code, ee3e5331 has it too; that was not run. It is the rest of what [N432](N432-suspended-control-machine-says-current.md) left.

**How it showed.** In simulated time, all five replicas stood still for 5 s without their clocks knowing, as a paused virtual machine that has them all may. The verifier was cut off.
For up to 2 s after they woke, a stream said `behind: false`, and lacked a verdict of up to 6.7 s ago. With the verifier in reach, no age was too small in the one run.

**Cause.** The leader ages the verifier's last report by its own clock, and its followers, whose clocks stood still too, confirm that it leads.

**Fix.** A gateway dates each moment forward from a reading of the leader's clock that it took before that moment (`LeaderWatch`). A report from before its first reading gives it no age.
That covers a stream, a first read, and a gateway that starts after the standstill. [The options](../watching-the-leaders-clock.md) are told apart.

**What is left** is a gateway that stands still together with its group's leader and a majority, as on one paused machine. Then no clock that takes part in the answer has run.

- Take a history with no standstill, in which a read comes 100 ms after a verifier's report. In a second, the gateway and the group stand still for 5 s between the two, and no message from another machine arrives before the answer.
  Both have the same state and the same inputs. Their wall clocks agree too, since Linux derives the wall clock from the same counter until something sets it. The first answer must be `behind: false`, so the second is.
- A gateway could hold every answer until it has heard from a machine outside. That only moves the standstill to between that word and the write to the socket, where nothing can look. And the taps are the only machines that are sure to be outside, so each read would wait for a pull and a report, some 0.8 s.
  It would cure the reads that are asked after the waking, at that price for all reads. We did not take it.
- So only the reader's own clock can tell, as in [K94](K94-paused-gateway-cannot-warn.md). A stream's reader can: `elapsed_ms` falls short by the standstill, and the commands and the page count from it.

**Tests.** `StillLedger.N6603_*`, `NewLeader.N6603_*` and `LeaderWatchTest.*`. Those with a stale chain failed with the dating, or the rule about earlier reports, taken out.

**Cost.** A gateway reads each group's clock once a second if nothing else has, and a poll has 25 bytes more. After a leader's standstill its quiet chains stay behind for up to about 3 s longer.
A gateway that starts while a verifier is dead gives no age for its chains, as after an election.
After an election a stream may stay behind for one report longer. In one run each of `bench crowd --servers 60 --chains 600`, readers were current 0.9 s after a killed verdict leader, against 0.5 s before, and 2.7 s after a restart of group 0, against 2.0 s.
