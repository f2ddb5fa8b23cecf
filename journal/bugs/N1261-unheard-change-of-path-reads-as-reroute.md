# N1261: a function that is removed while its server is cut off from the ledgers reads as `reroute`

Status: open

Class: WRONG

**Found by.** A developer (a model), by the script of K28, which passed on release 207f277.

**How it showed.** The command succeeded, and the function was unwired a second later. About 1,700 honest packets read `reroute`.

**Cause.** From reading the code: since [new-keys.md](../new-keys.md), the old logs are judged to their ends under the old path. Taps that have not heard of the change log on under it, past the command.

**Fix.** None yet. Evidence under an old path should count only up to the moment at which its change was committed, or else up to when the verifier last knew its settings to be current.
Dropping all that is unsaved, as before, would bring back G10.

**Test.** `tests/bugs/kernel/removed_function_reads_as_reroute.py` fails. It is not marked as open, because the failure is new and must be mended before a release.
