# N4633: A selector or a switched link was missing from a report's permissions and the tenant's trail.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), from reading the fix of [P4](P4-changes-erase-a-permission.md).

**How it showed.** A selector lets packets pass a firewall unseen and read clean, which is more than `may_drop` allows. But `permissions_at_start` left it out, its change was not in the trail, and harmless changes could crowd it out of a report.

**Rule.** `select`, `mirror`, `routed` and `switched` count as permissions, since each excuses what would be a finding.

**Test.** `Permitted.N4633_*`, which we saw fail.
