# N70: The tampering alert never fired if the verifier restarted

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Twenty altered packets were saved, and no alert fired: the verifier was killed before a scrape, or found them
just after 70 s down.

**Cause.** The rule took the increase of a counter in the verifier's memory.

**Fix.** A group's header keeps when, on the ledger's clock, each kind of finding was last saved. Its leader gives the age as
`finding_age_seconds`, and the alert fires on that or on the old counter. A replicated counter would not do: with every ledger
down for a minute, its first sample already holds the rise. The ledger's clock stands still without a leader, so an outage cannot
use up the minute.

**Test.** `Claims.TheLedgerRemembersWhenItSavedTampering`, and a case in `tests/alerts_test.yml`.

**Cost.** The alert has no `instance` label any more. The ledger nodes must be scraped, as the manual's example does; the tester's
script scraped only the verifier, and was rerun with them added. `PacketsDropped` still reads only verifiers' counters: it is
about a loss that lasts. It was later suspected of clearing when a verifier restarts, and does not: a case in `tests/alerts_test.yml` has it fire through 15 s without samples and a reset of the counters.
Drops that a verifier found after its last scrape are still missing from the share.
