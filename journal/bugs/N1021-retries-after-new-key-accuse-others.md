# N1021: one new key behind a slow hop makes all later traffic read `drop`

Status: fixed

Ended by [new-keys.md](../new-keys.md). Tests: `SlowHops.N1021_*` and `retries_after_new_key_accuse_others.py`. What follows is from before that.

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function held every packet 1.7 s, in order, and ten queries a second were retried after 1.5 s. After one `rotate-key`, 2,030 drops were told, most of them of unique packets that were delivered. It went on as long as the traffic did.

**Cause.** First tries from before the new logs were awaited by nobody, so their retries took their arrivals. Those seemed to overtake all that the hop held, whose limit fell to 400 ms.
That gave up the next first tries too, and their retries did the same.

**What was tried.** A developer (a model) doubted every packet that passed others within 3 s of a tap's blindness, and its later copies. Such a packet shortened no limit.
Then the last retries' own arrivals read `inject`, so each doubted packet got an arrival to spare. And a packet that really was held read clean, so its block became `tap_blind`.

That mended this case, but let a link hide held packets, [N1100](N1100-old-blindness-excuses-holds.md), and replays, [N1101](N1101-replays-after-restart-untold.md). Hidden tampering is worse, so the fix was undone.

**Test.** `tests/bugs/verdicts/retries_after_new_key_accuse_others.py` and the two `SlowHops.Open_N1021_` tests, all expected to fail.
