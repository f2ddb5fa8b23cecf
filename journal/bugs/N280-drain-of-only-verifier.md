# N280: `node drain` of the only verifier had not returned after 70 s

Status: not a bug

**Found by.** A tester (a model), on the real programs.

**How it showed.** The tester's script gave up on the command, and showed none of its output.

**Cause.** The command waits for `--wait`, 10 minutes by default, since another verifier may yet join. It prints `waiting: no
other verifier is up to take its 1 chain(s)` on stderr at once, and exits 1 with that cause when the time is up. The script had
captured stderr.

**Fix.** None. Another model, which did not write the command, saw both lines on the real programs with `--wait 3s`. Refusing
would leave no way to drain a verifier while its successor starts. No promise of requirements.md bounds the wait, and
docs/reference/operations.md states it.

**Test.** None added.

**Cost.** None.
