# N1500: Without `--entry`, steady reordering of fast traffic still leaves many blocks unknown.

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), while measuring what K10's fix costs. It came with deciding by counts, and manifests of version 4 have it too.

**How it showed.** At 3,300 packets a second, with 50 us of jitter that does not keep order, 3,400 to 8,300 of 160,000 packets are clean. 207f277 had 41,000. Nothing is accused. At 200 packets a second there is no difference.

**Cause.** If a run's last packet has changed places, `Rebuilder::without_details` calls the run lost. The core gets a gap, and the round is `no_evidence`.

**Fix.** None. Taking the run as found whenever a later run's count fits gave 58,000 to 66,000 clean packets, but accused 21 of 300 links in `random_holds.py` and vouched for one harmed block in `random_copies.py`, so it was undone.
We think that the aligner ends the run at its marker and the verifier by its count, so that a packet seems to leave before it was sent. Both would have to move the marker.

**Test.** Expected to fail: `Accounting.Open_N1500_WithoutAnEntryReorderingWithinABlockLeavesItClean`.

**Mended in part.** A run is now taken as found if one of the next 32 ends where the counts say, and no packet between its marker and its end has a copy. The aligner lets a run's surplus be the next run's. 300 seeds each of `random_holds.py` and `random_copies.py` accuse nobody and vouch for no harm.
The test's share of clean packets first rose only to 12%: the next run's guess skipped the packet that had overtaken, and fitted by its own moved marker. Without that guess it is 57%, and the test asks for 90%. What loses the rest was not traced.

**The rest, in part traced.** The test swaps every fourth pair, and a run has 512 packets, so a swap can move the marker of every run in a block. With every third, fifth or seventh pair swapped, 83%, 98% and 98% of the packets are clean, against 53% (one run each).
By our reading, `FirstLinkWatch::settle_debts` then sees one packet owed for 900 ms. A link that holds one packet so long gives the same counts, so the doubt is needed unless the manifest says more of each run.
