# N2620: With over 2,000 open incidents, `incidents --last` leaves out critical ones that grow while it searches, and says `current`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** tenants.md: "`current` says that you have seen everything up to that moment." A tenant has 2,600 quiet chains, each with its `too_few_carriers` incident, and 100 are tampered with.
With no fault, 29 to 48% of the listings of `incidents --severity critical --last 1000` lacked up to 6 of the 100 incidents that had been saved before. In each run 10 to 24 of those said `current`.
5 of 5 runs. With `--all`, none of 195 listings lacked any. With the default of 20, and 20 tampered chains, a listing had as few as 10 (1 run, which was behind).

**Cause.** Only read. An incident that grows moves to the end of the feed. A backward search takes several reads, one for each 2,000 rows passed over (`kMaxRowsPassedOver`) or 1,000 given.
What moves between two of them is in neither, and the freshness is that of the first (`Gathering::ask`, and `page_back` in cli/tenant/incidents.cc). A reader that goes on from the cursor would get it.

**What closed it.** A backward search of several reads ends with a forward read from where it began, and takes in what has moved. The command does the same after paging back. The manual tells other readers to.

**Test.** `LongFeed.N2620_*` and `test_n2620_*` in `tests/cli/commands_claims_check.py`. We saw it fail without the fix. The tester's script passes.
