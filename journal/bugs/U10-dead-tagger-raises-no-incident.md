# U10: A dead tagger raises no incident until it is back, so nothing is pushed while packets pass unwatched.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A dead tagger raises no incident until it is back, so nothing is pushed while packets pass unwatched. Readers do see `behind`.

**How to see it.** no test

**Test.** `tests/bugs/clients/dead_tagger_raises_no_incident.py`, which is expected to fail. Its tagger is inline, so it shows the missing incident, and not packets that pass meanwhile.
