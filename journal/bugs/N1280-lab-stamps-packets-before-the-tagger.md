# N1280: the lab took a stamp from before the tagger as the latest time at which the tagger saw a packet

Status: fixed
Class: TEST

With taps in the kernel on a starved machine, that gave a few false `block_skipped`, `packet_count` and `policy_count` in a run.
[true-fates.md](../true-fates.md#a-stamp-that-is-too-early) has the trace. The test is `UnloggedCheckerTest.N1280_*`.
