# H209: While one of two taggers is dead, no block of the healthy entry is clean either.

Status: open
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** networks.md, "Packets that pass the other instances are clean as usual."
- **Seen:** with one of two taggers dead and its entry still in use, 0 of the healthy entry's 3,323 packets are clean or intact.
- **Cause:** each packet of the dead entry is an excused extra, and `Attribution::add_excused` (verify/attribution.cc) doubts whichever block is open then.
- **Fix:** an extra that a silent sibling tagger excuses should be a stray only.

**Test.** `tests/finds/networks/dead_tagger_blinds_other_entry.py`, which is expected to fail.
