# F8: `up` would not start on a full disk, so inline taps carried nothing

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** After a restart on a full disk `up` exited, and 0 packets arrived.

**Cause.** Set-up rewrote the list of gateways at each start, and `up` took any failure of set-up as fatal. A certificate that was
due would have done the same.

**Fix.** The list is written only if it differs. If set-up fails and every node has a certificate, `up` warns and starts them.

**Test.** `SetupTest.AFolderThatIsUpToDateNeedsNoRoom`, and `tests/bugs/operator/up_refuses_full_disk.py`.

**Cost.** None.
