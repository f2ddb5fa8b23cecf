# N2720: A tenant's identity provider could abort a gateway, with a misplaced `=` in a key.

Status: fixed
Class: CRASH

**Found by.** The new fuzz target for signing in, in CI. We did not show it on the real programs.

**How it showed.** `Assertion 'shift != 1' failed`, in cjose's base64 decoder. It showed in only some runs, since the target's seed had a random key.

**Cause.** Debian builds cjose with assertions, and one of them is reachable from input. The gateway handed it a provider's keys and tokens unread.

**Fix.** The library gets only a key's public members, cut at any `=`, and no token that has one. The target's seed is now fixed.

**Test.** `IdTokens.N2720_*`, which aborts without the fix, and the mutation test.
