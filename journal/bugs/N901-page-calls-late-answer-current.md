# N901: the web page calls incidents current though their answer was long on its way

Status: fixed

**Found by.** A tester (a model), by reading. A developer (a model) then showed it in Chromium.

**How it showed.** With each answer delayed by 2.5 s, a chain's view was green and said "No tampering".

**Cause.** It counted the list's age from when the answer came, as the commands did in N890.

**Fix.** It counts from when it asked.

**Test.** `test_an_answer_that_was_long_on_its_way_is_not_green` in `tests/cli/page_claims_check.py`.

**Cost.** Where a read takes over 0.6 s, the list is at times marked as behind.
