# P24: `restore` demands `--force` for a stopped node that also has an unusable address.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), with `localhost` as the ledger nodes' host and IPv6 turned off.

**Cause.** Asio tries a name's addresses in turn, and reports only the last one's error. So a refusal at 127.0.0.1 was hidden by the failure at ::1. In the other order, a silent address was hidden by a refusal.

**Fix.** All addresses are tried at once. A port is closed if each to which this machine has a route refuses. A node that listens only at an address with no route from here counts as stopped; the restored cluster's new authority still shuts it out.

**Test.** `Liveness.P24_*`. It needs a function that came with the fix. The tester's script, which replaces `/etc/hosts`, failed on ee3e5331 by the tester's report.
