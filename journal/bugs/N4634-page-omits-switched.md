# N4634: The page said "No findings" and "No tampering" of a chain with `switched` incidents.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), from reading.

**Cause.** The overview had no standing for the new type. A chain's answer read its drops together with congestion's, under one explanation, and left out its copies. With only copies it said that no packet was injected.

**Fix.** The overview has the standing "Switched". The answer has a box for a switch's drops and one for its copies.

**Test.** `Truth.test_N4634_*` in `tests/cli/page_truth_check.py`, which we saw fail.
