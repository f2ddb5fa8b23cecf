# P20: Packets that wait for ARP read `drop`, which the page and the manual called a proven loss.

Status: fixed
Class: OTHER

**Found by.** A tester (a model) of ee3e5331. A router held packets until its next hop answered ARP, which took longer than the hop's limit.

**Rule.** The verdict stands: a verdict is due within seconds, and by then a packet that still waits looks like a lost one. The words were wrong. The page says "dropped or late", and it and docs/reference/verdicts.md name the case.

**Test.** `Truth.test_P30_4_P20_*` in `tests/cli/page_truth_check.py`. It fails on the former page.
