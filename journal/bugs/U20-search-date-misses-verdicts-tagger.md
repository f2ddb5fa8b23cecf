# U20: A search by date misses verdicts if the tagger's and the leader's clocks were both wrong.

Status: open
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A search by date misses verdicts if the tagger's and the leader's clocks were both wrong.

**How to see it.** no test

**Test.** `tests/bugs/clients/two_wrong_clocks_hide_a_date.py`, which is expected to fail.
