# U48: CI passed with tests skipped for want of root, SCTP, BIG TCP, Linux 6.6 or the shared captures

Status: fixed
Class: TEST

**Found by.** A model that listed what the documents and tests of 27175e74 admit.

**How it showed.** CI ran `tools/check-skips` and ignored its answer. The tool's list had gone out of date unnoticed: it named two reasons that no test gives, and lacked two
that every run gives. It never saw the reports of the sanitizers or of the open bugs' scripts.

**Fix.** `tests/skips.toml` lists each reason for which a test may be skipped, and why. Any other skip, or one with no reason, fails CI in each of its six passes of tests.
Root, a second CPU, BIG TCP and Linux 6.6 are now required.

**What is still allowed.** Two of the title's five. CI's kernel has no SCTP, so `make test-kernel` runs that test. The public captures are not in the repository, so only `make test-unskipped`
requires them. Five reasons say that a race was not set up, and to fail on those would make CI unsteady. CI prints how often each reason was given.

**Test.** By hand, on real reports. The kernel's 433 tests (23 skips) and 119 others that can skip (10) passed the tool. With the captures hidden, 92 skips passed it with
`--also public_captures` and failed it without. On one CPU, "it needs two CPUs" failed it.
