# F95: Commands ignored unwritable output, never tried a second gateway, repeated incidents and looped on a bad cursor

Status: fixed

**Found by.** A tester (a model), in the first check of 9bb1a7a.

**How it showed.** As the title says. Also: `check-export` crashed on a nested header, `/v1/incidents` and `/v1/chains` gave 200
with no ledger, `expired` was true of recent reads, and `until=` left out a change at its own time.

**Cause.** Nothing checked stdout. One timeout of 10 s outlasted the 5 s of retries. A stream resumes from its last status. A
stream's error line has no code. The JSON library copies by recursion. A change's time has nanoseconds, and is shown in
microseconds.

**Fix.** Every command flushes and checks its output. Each gateway gets 3 s while others are untried, and then 10 s. The command
drops incidents that it has just printed. After an error line it asks a plain read whether the cause will last. Depth is counted
before parsing. Reads are a 503 when no group answers, and stay 200 and behind when some do. Changes are matched by the time
shown, and by their `id`, which was a 400. [F88](F88-export-hides-expiry.md) mended `expired`.

**Test.** `tests/cli/commands_claims_check.py`: the last four tests. `CheckExport.RefusesAHeaderThatNestsDeeply`,
`Claims.ReadsFailWhileNoGroupAnswers`, `Claims.AChangeOfSettingsIsFoundByItsOwnTimeAndId`.
`Api.ALeaderThatIsCutOffFromItsGroupAnswersNothing` had asserted the 200, against the manual. Its two assertions moved to a test
in which one of two groups is silent.

**Cost.** With every ledger group down, `chains` fails instead of listing names. An HTTP client that resumes may still get an
incident twice, and tells by its `id`.
