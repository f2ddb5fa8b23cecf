# N2624: A webhook whose 200 has over 8 KB of headers gets its first incident for ever, and never a later one.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** push.md: "Each incident arrives at least once"; a webhook "must answer with a 2xx status within 10 s". With a header of 9,000 bytes the first incident came six times, and the critical one after it never.
`push list` does say "header limit exceeded". 5 of 5 runs; the control passed.

**Cause.** Only read. `Errand::post_each` leaves the parser's `header_limit` at 8 KB. This is left of H705.

**What closed it.** Headers may take 256 KB.

**Test.** `Couriers.N2624_*`. We saw it fail without the fix. The tester's script passes.
