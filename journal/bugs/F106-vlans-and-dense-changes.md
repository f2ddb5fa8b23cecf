# F106: time grows with the square of the VLANs, and dense changes take minutes and gigabytes

Status: fixed

**Found by.** A review of release 9bb1a7a by a model, before this round; its figures are not our runs.

**How it showed.** 100,000 ARP frames in as many VLAN pairs took seconds, and a million packets with every second one
altered took 119 s and 2 GB.

**Cause.** A connection's VLANs were a list. And each altered packet was searched for among all inside the function,
only to hint at a permission that would explain it.

**Fix.** The VLANs are a hash table: 0.11 s for the 100,000. Hints stop after 4,096 searches that found none. Counting
only failures in a row gained nothing, since chance likenesses reset the count. For 200,000 packets, half altered, CPU
time fell from 15 s to 8 s (one run each, on a busy machine).

**Test.** `Identifier.TellsOneConnectionApartInMillionsOfVlanPairs`, which the old search could not finish. The review's script for dense changes passes its memory bound, and
is too slow to keep as a test.

**Cost.** After that many unexplained packets from a function, its findings name no missing permission.
