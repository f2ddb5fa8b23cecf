# H722: An audit entry leaves out all but the first 20 items of a list, though it is far under its 1,000 bytes.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** keys.md: "An entry shows the request's first 1,000 bytes, without secrets."
- **What happens:** the 21st allowed receiver is left out of an entry of 456 bytes, which does end in "...".
- **Cause:** `redact` (control/audit.cc). **Runs:** 3 of 3. Control passed. **Fix:** cut lists only where they pass 1,000 bytes.

**Test.** `tests/finds/clients/trail_hides_long_lists.py`, which is expected to fail.
