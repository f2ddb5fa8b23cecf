# Q59: `systemctl reload` exits 0 when the reload is refused, `status` advises the finish while STUCK, and it misses ports whose set was removed (trying-upgrades.md, trying-ports.md)

Status: open
Class: OTHER

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. Have the unit's reload wait for the outcome, withhold the advice to finish while STUCK, and count blind rows in `status`.

**Test.** None in this repository fails for it yet.
