# N5400: The checker says `told_twice` of a spread chain's packet that one hop held too long and a later one lost.

Status: fixed
Class: TEST

**Found by.** A run on nine overloaded machines, one of which went away. One chain had 19 such packets, each a stray `drop` at `ids>dpi`. The four that the summary shows came from one sender, within 18 ports.

**Cause.** The lab does not follow a spread chain's packets past their first link. It gave one that never came back a single slip, somewhere on the way. But a hold past the limit is a `drop`, and so is the later loss.
Those are two deeds of two hops, which promise 4 wants told, and the checker already allowed both on a local chain. So the product was right.

**Fix.** Such a packet has one slip at each stage. Two findings at one hop are still `told_twice`.

**What is not proven.** The run kept no verdicts, so its first findings are unknown. In simulated time, a link that stands still for 3.4 s before one that loses the burst gives the same stray, word for word once a witness has restarted.
The other cause would be one loss told twice at one hop. That came in none of 3,000 simulated runs of such losses, with and without the hold, in which a witness died and at random returned, the verifier restarted and the key changed.

**Test.** `APacketThatWasHeldTooLong.N5400_*` has the product's answer, `Station.N5400_*` the slips, and `CheckerTest.N5400_*` the verdict on the old slips and the new.
