# V1322: An extended acknowledgement overwrites the first one, and keeps its time.

Status: fixed
Class: LOSS

**Found by** a tester (a model), in a browser on the real programs at 144d76e4. The figures of how it showed are from that report.

**How it showed.** Five reroutes were acknowledged with a note, and 30 more without one. The incident then had one acknowledgement, with the first one's time and note and the second one's count.

**Cause.** `only_confirms` raised the count of the author's last entry.

**Fix.** Each acknowledgement is an entry of its own, and none is changed. One that sees no more and says nothing new is a repeat. It takes edition 6. Until then the old rule stays, in `released_acknowledgement.cc`.

**Cost.** An incident has room for 200 entries of each side. Past that it stays unacknowledged. `replaces` still erases the entry that it names, as the manual promises.

**Test.** `Acknowledgements.V1322_*`, and `test_V1322_*` in `tests/cli/page_truth_check.py`.
