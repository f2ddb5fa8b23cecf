# N24: reads of incidents did not check whose list they were of

Status: fixed

**Found by.** Me, in reading the code after two changes had been merged. It was never released.

**How it showed.** The check that hides a list from a tenant who has been given its chain's id again (F6) had a form for incidents, which
nothing called.

**Cause.** F6 put the check in the one function that served every read. At the same time F36 gave incidents a path of their own. The merge
had no conflict, and F6's test called the check directly.

**Fix.** Both paths make the check.

**Test.** `Sink.TheIncidentsOfAListThatIsAnotherTenantsAreNotRead`, which goes through a gateway and the ledger's service.

**Cost.** None.
