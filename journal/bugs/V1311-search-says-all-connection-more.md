# V1311: A search says "That is all" of a connection that has more

Status: open
Class: OTHER

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
Steps: Search for a connection that fell back to the pool after a pause, and for one that was replayed after a NAT.
Expected: All of it, or word that some is elsewhere.
Got: "That is all", 70 s before its last packet; and without the replay.

**Test.** None in this repository fails for it yet.
