# N524: a look-up of several pages shows only the findings that its first page knew

Status: fixed

**Found by.** A tester (a model) suspected it, and a developer (a model) showed it on the real command.

**How it showed.** With a scripted gateway, `observe --all` of one connection left out a finding that came with the second page, and said `current` as of that page.
It matters for a connection with its own flow whose packets were also harmed in the pool, or as fragments.

**Cause.** Every page has the newest findings, but the command took them only from the first.

**Fix.** It takes them from every page, and shows each once.

**Test.** `test_a_look_up_shows_each_pages_findings_once` in `tests/cli/commands_claims_check.py`.

**Cost.** It remembers the sequence number of each tampered verdict of a look-up.
