# G11: coverage leaves out the packets of open-ended records

Status: fixed

Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** After five rotations of a key in 12 s, coverage said 96% where 76% of the packets were clean.

**Cause.** A change of settings ended the tagger's log with an open-ended record. That counted no packets, and the ledger skipped it.

**Fix.** A change no longer loses blocks. When a log is lost, the record counts the packets of the blocks that were open, strays count those that only later taps saw, and the ledger counts both.
Where no log survives nothing can count them, so coverage also gives its number of `gaps`.

**Test.** `tests/bugs/clients/coverage_omits_lost_blocks.py`, also with `--restart`.

**A second cause.** On a loaded machine `--restart` still lacked 1 to 16 packets in 17 of 48 runs. An extra packet on the first link went uncounted if it may have been earlier than the last block told. But a core has matched the packets of its own
blocks there, so only an earlier owner's blocks can hold it. Going by the end of its run left 8 of 48. With this rule, 40 of 40 runs count exactly.
