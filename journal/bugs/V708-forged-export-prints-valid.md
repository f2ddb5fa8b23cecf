# V708: A forged file of one line makes `check-export` show `VALID`.

Status: fixed
Class: SECURITY

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** Its `signer` held terminal codes and the lines of a clean month, and the refusal printed them.

**Cause.** The refusal quoted the header, which anyone can make.

**Fix.** A signer that is not 64 hex digits is refused unseen. Every line of the command also goes through `printable` (V710).

**Test.** `MonthlyReports.V708_*`. `tests/bugs/reports/forged_export_prints_valid.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
