# Q48: After a zone's cut even sound machines were behind for 25 to 29 s, a cold start takes 10 s, and 2,496 packets with no tap on a lost or cut machine had no verdict when the fleet run ended (as in G5)

Status: open
Class: LATE

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. Repeat the zone's cut with the crowd's timeline, and wait at a run's end until every packet has its verdict.

**Test.** None in this repository fails for it yet.
