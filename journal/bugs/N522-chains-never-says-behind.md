# N522: `chainwitness chains` never says `current` or `BEHIND`

Status: fixed

**Found by.** A tester (a model).

**How it showed.** With the verifier paused for 8 s it printed stale counts and times, and nothing on stderr.

**Cause.** It alone of the listings did not call `ApiReader::conclude`.

**Fix.** It does, with the least current of its pages, since each speaks only of its own chains.

**Test.** `tests/bugs/clients/chains_never_says_behind.py`, and `test_a_list_of_chains_is_as_current_as_its_least_current_page`.

**Cost.** None.
