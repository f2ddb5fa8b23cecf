# R811: A handover that waits long for Linux's lock, or for its audit, costs every log.

Status: fixed
Class: CLEAN

**Found by.** A model that read 0.7.0. It was not shown on the real programs.

**Cause.** The successor waited 10 s for the attachments, though the predecessor may wait longer for its keeper. And if any one point's audit had not passed within 5 s, nothing was handed over.

**Fix.** Each waits for the other for a minute, unless the successor has inline chains, whose packets are lost meanwhile. A point whose audit is late gets a lapse for that time, and every log goes on.

**Test.** `HandoverTest.R811_*` has the audit. `slow_reload_drops_an_instance.py` does not wait so long as 10 s.
