# F74: with one of two exit points unwatched, forged packets leave and the blocks are clean

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** Eight forged packets left through an interface with the `ingress` qdisc. Every block was clean.

**Cause.** Blindness only excused differences, and the other point had logged every honest packet.

**Fix.** No block is clean whose time in the chain overlaps one in which a tap says that it did not watch. That time also gets records (F73).

**Test.** `UnloggedSpells.NoBlockIsCleanWhileAPointIsNotWatched` and `tests/bugs/record/blind_exit_point_reads_as_clean.py`.

**Cost.** One lost instance of a function takes all the chain's coverage until it is taken out of the settings.
