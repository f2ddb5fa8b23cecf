# N380: An honest function is accused if it answers a fragment from before its witness started, over 260 s after that start.

Status: limit
Class: WRONG

**Found by.** A tester (a model).

**How it showed.** Conntrack held the first fragment, and sent "reassembly time exceeded" after 30 s (IPv4) or 60 s (IPv6). That read `inject`.

**Cause.** The witness kept a trace of a dropped packet for only 30 s.

**Fix.** Of a first fragment that has not left, it keeps the header and a hash of what Linux would quote, for 90 s. One error with that quote is a
permitted answer. One with other bytes is `inject`. A quote of another length cannot be compared, and is `unverifiable`.

An earlier try kept only the header. With that, each lost fragment would have made a block `unverifiable` and raised an incident.

**Test.** `Errors.AFirstFragmentMayBeAnsweredOnceWhenTheRestNeverCame` and `Errors.ALateErrorAboutAFragmentHasItsLimits`.
`tests/bugs/kernel/lost_fragment_accuses_firewall.py` passes with and without `--six`. It waits for Linux's timers, so CI does not run it.

**Cost.** A table of up to 131,072 first fragments for a function with `reject`.

**Since.** This entry admitted two more accusations. The one after a flood of other fragments was mended as [N406](N406-late-error-after-fragment-flood.md). The other was of a function that waits over 90 s, and RFC 1122 recommends up to 120 s.
The witness now waits 260 s, which also covers a timer that is set from the TTL. The first test has waits of 120 and 255 s. `reject` permits no later answer, as the manual says.

**Reopened.** This entry was "one fragment lost before the chain got a stock firewall accused", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: An honest function that answers a lost fragment after more than 260 s is accused. Its reviewer: "not a limit of the evidence".

**Third fix.** Each unanswered first fragment that the witness gives up, for room or for age, leaves 20 bits of its key for good. It excuses one "reassembly time exceeded", however late. That replaces two tables.

**Cost.** Up to a million counts for a function with `reject`, which never expire.

**Test.** `Errors.N380_*`, which fails without the fix. The script that reopened this passes, with and without `--control`.

**What is left.** A witness that has started knows no earlier fragments, and excuses any such error for 260 s. A later one is still `inject`. To excuse them for good would end that finding on every chain in the kernel, for a timer that no standard gives (RFC 791's is at most 255 s). We hold that a stated limit is right here.
`Errors.Open_N380_*` is expected to fail.

**Why we think it a limit.** A witness that started at time T has the same input whether a later error answers a fragment from before T or is forged. So it must say the same of both. To say "unknown" at any time would let one restart excuse injections for good, and promise 4 lets a tap's trouble excuse only its own time.

**Review,** by a second model. It is a limit. A fragment that came before the start is in no log and on no disk, so an honest error and a forged one give the same input. Any doubt must end at some time, or one restart excuses forgeries for good, which promise 4 forbids. The manual states the 260 s, and no standard timer is longer.
