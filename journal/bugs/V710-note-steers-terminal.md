# V710: A tenant's note puts terminal codes into the operator's `incidents`.

Status: fixed
Class: SECURITY

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** U+009B was printed as it was.

**Cause.** JSON escapes only the first 32 control characters.

**Fix.** `base/printable.h` escapes all of them, line separators and changes of direction. It is applied to incidents, with and without `--json`, the audit trail, every operator's answer, errors, reports, and an identity provider's error.

**Test.** `Printable.V710_*`. `tests/bugs/reports/note_steers_the_providers_terminal.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
