# H412: Just after chain apply, chain check says that no mistake was seen while a function sends packets that it may not.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** trying-a-chain.md: `lacking_permission` if "A function changes, drops or sends packets", and "Once no mistake is seen, take `staged` out".
- **What happens:** Straight after `chain apply --wait`, `chain check --for 2s` prints 588 packets in and 628 out, says "no mistake was seen", and exits 0. With the default 3 s only the last 0.2 to 1 s count: it told 4 to 19 of 60.
  With `--for 1s`, a link that injects passed too, and so did a NAT that had only `may_drop`.
- **Cause:** `Check::take` (api_check.cc) ignores every unverifiable verdict but `late_or_injected`. For 3 s after a change, extra packets prove nothing.
- **Runs:** 3 of 3. **207f277:** has no check.
- **Fix:** Begin the watch after that time, and give `too_early` or `not_watched` for any verdict of unknown contents in it.

**Test.** `tests/finds/plane/check_passes_unjudged_time.py`, which is expected to fail.
