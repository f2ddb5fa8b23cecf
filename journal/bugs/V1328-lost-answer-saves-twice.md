# V1328: An acknowledgement whose answer was lost is saved twice.

Status: fixed
Class: OTHER

**Found by** a tester (a model), in a browser on the real programs at 144d76e4. The figures of how it showed are from that report.

**How it showed.** The note showed beside a warning that it might not be saved. A second press saved it again.

**Cause.** The second request was a mere note, which was not compared with the standing acknowledgement. The page never took its warning back.

**Fix.** A note that its author has already saved is a repeat. It takes edition 6. The page clears the warning and the field once the note shows.

**Test.** `Acknowledgements.V1328_*`, and `test_V1328_*` in `tests/cli/page_truth_check.py`.
