# V1321: New tampering of up to nine times the acknowledged size is not listed as unacknowledged.

Status: fixed
Class: WRONG

**Found by** a tester (a model), in a browser on the real programs at 144d76e4. The figures of how it showed are from that report.

**How it showed.** 300 altered packets were acknowledged. 2,600 more, of another port, were in no list of what is unacknowledged.

**Cause.** One rule, tenfold growth, served both the lists and the pushes.

**Fix.** Any later harm makes an acknowledgement of a critical incident lapse. Tenfold growth is now `quiets`, which spares a pager the repeats. A lesser incident keeps the tenfold rule, or ordinary loss could never be acknowledged.

**Cost.** Tampering that goes on cannot stay acknowledged.

**Test.** `Acknowledgements.V1321_*` and `H1201_*`, `Subscriptions.V1321_*`, and `test_V1321_*` in `tests/cli/page_truth_check.py`.
