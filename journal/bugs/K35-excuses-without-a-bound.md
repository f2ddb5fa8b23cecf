# K35: one packet that a kernel witness misses at a function with `nat` or `normalize` excuses everything there for that time

Status: open

**Found by.** The project's own manual, which stated it as a limit.

**How it showed.** One miss at a function with `nat` or `normalize` made the witness blind, so the links on both sides could do anything meanwhile.

**Cause.** A missed packet has no tie. One that is cut or joined can account for as many packets as it has bytes.

**Fix.** The verifier is ready for a counted lapse at every function, but `one_missed` in src/kernel/watcher.cc still reports such a miss as
unwatched. With a count, it holds for both links, and for a function with `nat`. At a function with `normalize` it cannot: 65,535 for each miss is the
only true bound by count. A bound by connections would be tighter, and is not built. The part about `may_drop` is no excuse for a deed, since a drop
there is never a finding: the packets are all called unknown because any may be the one that the tap lost, as promise 4 demands. The blocks after a
flood are unchanged.

**Test.** `MissAtAWitness.ExcusesOnePacketAtANatAndNoneOnTheNextLink` and `Translating.TheNatsOwnMissesAccuseNobodyAndHideFewDeeds`.
`MissAtAWitness.Open_K35_ExcusesOnlyOneConnectionsPacketsAtANormalizer` shows what is left.

**Cost.** With a count, a packet that a NAT's witness missed cannot be known further on. So a real drop may take its excuse, and the finding is then
told in another of the candidate blocks. With 0.1% or 1% missed and 0.2% tampered, the simulator's audit calls some finding wrong in 23 of 48 runs. We
read those as misplaced, and did not trace each. Without a count, those deeds are not told at all.
