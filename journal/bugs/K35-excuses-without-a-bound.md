# K35: while a kernel witness misses packets, all that a function with `normalize` adds or loses is excused

Status: open

**Found by.** The project's own manual, which stated it as a limit.

**How it showed.** One miss at a function with `nat` or `normalize` made the witness blind, so the links on both sides could do anything meanwhile.

**Cause.** A missed packet has no tie. One that is cut or joined can account for as many packets as it has bytes.

**Fix.** A miss is now a counted lapse at every function. The count holds for both links, and for a function with `nat`. At a function with
`normalize` it cannot: 65,535 for each miss is the only true bound by count. A bound by connections would be tighter, and is what is left. The part
about `may_drop` is no excuse for a deed, since a drop there is never a finding: the packets are all called unknown because any may be the one that
the tap lost, as promise 4 demands. The blocks after a flood are unchanged.

**Test.** `MissAtAWitness.ExcusesOnePacketAtANatAndNoneOnTheNextLink` and `Translating.TheNatsOwnMissesAccuseNobodyAndHideFewDeeds`.
`MissAtAWitness.Open_K35_ExcusesOnlyOneConnectionsPacketsAtANormalizer` shows what is left.

**Cost.** A packet that a NAT's witness missed cannot be known further on, so a real drop may take its excuse, and the finding is then told in another
of the candidate blocks. With 0.1% or 1% missed and 0.2% tampered, the simulator's audit calls some finding misplaced in 23 of 48 runs. Before, those
deeds were not told at all.
