# Q5: One of six runs with a veth's ring of 256 further on lost 306 packets, and none with no tagger

Status: open
Class: HARM

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** Not traced (trying-parking-and-the-keeper.md).

**Plan,** which is untried. Repeat with a count of the ring's drops by CPU, and make parked batches wait for the ring as find_crowded makes new frames wait.

**Test.** None in this repository fails for it yet.
