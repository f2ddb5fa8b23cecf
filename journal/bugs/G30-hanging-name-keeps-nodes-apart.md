# G30: one name that hangs in DNS keeps healthy nodes apart

Status: fixed
Class: LATE

**Cause.** Asio resolves on one thread, and each retry queued another look-up.

**Fix.** `io::Names` has one look-up at a time for each name, on a thread of its own, and answers from the last result meanwhile.

**Test.** `NamesTest.*`.
