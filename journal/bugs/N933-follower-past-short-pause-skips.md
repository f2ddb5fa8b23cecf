# N933: a follower whose request waits at a paused gateway skips incidents for good

Status: fixed

**Found by.** A tester (a model).

**How it showed.** `incidents --follow --last 0 --cursor-file` was started while its gateway was paused for 1 s. It skipped 7 of 16 tamperings that were saved
after it was run.

**Cause.** N894 looked only at when the request left. One that then waited 0.5 to 1.2 s in the gateway's socket was taken for prompt by both sides.

**Fix.** A status shows when the stream began at the latest. If that is over 0.5 s after the command was run, and the gateway was not told so, the
follower takes no place from it, and asks again with `waited`.

**Test.** `tests/bugs/clients/follower_past_short_pause_skips.py`.

**Cost.** A first line that is only slow on its way back also causes one more request, which may print up to 2 s of older incidents.
