# F93: Followers said `current` when behind, lost incidents when a name was reused, and skipped an incident's growth

Status: fixed

**Found by.** A tester (a model), in the first check of 9bb1a7a.

**How it showed.** A follower with a slow pipe said `current` 18 s behind. `--chain web` showed either the old chain's incidents
or the new one's. `--cursor-file` was saved past growth that had not been printed.

**Cause.** A follower took its first status to have come without waiting, though 2 MiB of lines may lie before it. A name was
resolved anew at each request, and once for a stream. Text output holds growth back for 30 s.

**Fix.** A stream began no later than its first line came, in the commands and on the page. A read by name keeps in its cursor the
chain that it began with, and reads that and every later chain of the name. All that is held back is printed before a cursor is
saved.

**Test.** `tests/cli/commands_claims_check.py`: `test_a_status_that_waited_behind_many_lines_is_not_current`,
`test_a_cursor_is_saved_only_past_what_was_printed`. `Claims.AReaderOfIncidentsByNameStaysWithTheName`.

**Cost.** Such cursors end in `_c` and an id. Old ones are still read, and mean the newest chain. With a cursor file a growing
incident prints up to a few lines a second.
