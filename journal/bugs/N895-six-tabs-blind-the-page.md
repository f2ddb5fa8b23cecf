# N895: six tabs of chains stop the web page, under a badge that says "Current"

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A tenant kept six chains open in one browser. 23 s after a tampering, its page said "Waiting for the gateway…" and listed no incident. Five tabs worked.

**Cause.** A browser has six connections to a host, for all its tabs. Each chain's view kept one for its stream, so no other read got through.

**Fix.** If a tab's read times out while its stream is heard throughout, that stream gives the connection back after each status for a minute, and resumes 0.2 s later.
The first rule, any read of over a second and for good, made a lone tab read as behind ([N944](N944-slow-read-leaves-page-behind.md)).
Closing only hidden tabs' streams was weighed, but leaves six windows side by side blind. To poll always would have been simpler, and changes more than a last fix should.

**Test.** `test_a_sixth_stream_leaves_the_page_a_connection` in `tests/cli/page_claims_check.py`. The tester's script, with six real tabs, passes too.

**Cost.** With six tabs, each opens a few streams a second. Their reads still stalled about once a minute, until [N1040](N1040-six-tabs-stall-each-minute.md).
