# N157: a flood that a firewall blocked hid its changes to other connections

Status: fixed

**Found by.** A tester (a model), on this round's fixes. `9bb1a7a` did not have it.

**How it showed.** A firewall with `normalize` blocked 160 Mbit/s of UDP and changed ten payloads of another connection. There was no finding, and 20
blocks read `tap_overflow`, though no packet was lost.

**Cause.** Three excuses asked too little of the packet that used them.

- Blocked packets fill the witness's 64 MiB. Each one that it gave up excused as many bytes between the same hosts, or with `nat` of the same protocol.
- Past 131,072 traces, each one that it gave up excused any packet at all. That held under `nat` alone too.
- A search among fragments looked at all that were inside. A flood of them used up the budget, and what is not searched for is excused.

**Fix.** A packet is excused only by one that it can have been made of. A trace that is given up leaves a hash of all that the permissions do not let
change. A copy that is given up leaves marks of its connection and stretch of the stream, or of its datagram's length and checksum
(`src/permit/given_up.h`). Searches among fragments go by that length and checksum too.

We weighed giving up the flood's own packets first, but they are what made the excuse. A Bloom filter would bound the memory, but cannot spend an
excuse. Hashes of each 64 bytes would hold pieces to their contents, at about a third of the copies' size. What is left is
[N159](N159-flood-excuses-stray-fragment.md).

**Test.** `Floods.*`, and `tests/bugs/verdicts/flood_excuses_forgery.py`, which now gets all ten findings.
`Lookalikes.AFullTableExcusesAsManyAsItGaveUp` demanded that three unrelated forgeries be excused. `Floods.AFullTableExcusesOnlyThePacketsThatItGaveUp`
replaces it.

**Cost.** The marks are bounded by time and not by number. Each takes about 25 bytes for 4.5 s, and a packet that is given up leaves up to six.
