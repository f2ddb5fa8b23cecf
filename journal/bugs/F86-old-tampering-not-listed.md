# F86: `incidents --type tampering` said "no incidents match" when the tampering lay behind many drops

Status: fixed

**Found by.** A tester (a model), in the first check of 9bb1a7a.

**How it showed.** 400 chains had one altered packet each, and then many drop incidents. The command showed none.

**Cause.** A read searches for a second and then gives `earlier`, which the command ignored. Streams with `last`, of incidents and
of verdicts, made the same mistake inside the gateway.

**Fix.** All three search on until they have as many as were asked for, or have searched all. `ApiReader::conclude` alone says
"none" for the commands, and adds "some may be missing" if the answer is behind, or retention or a restore has taken part of the
period. `web/proof.js` does the same for the page.

**Test.** `tests/cli/commands_claims_check.py`: `test_incidents_searches_back_until_it_has_the_last_ones` and
`test_none_is_said_plainly_only_of_a_whole_answer`. `Claims.AStreamFindsItsLastIncidentsHoweverFarBack`.

**Cost.** A search for something rare takes as long as the history needs. Among several ledger groups, the last N are those that
the search met first: a group that is slow to search may hold newer ones, and then fewer old ones of the others would be right.
