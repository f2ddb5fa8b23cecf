# N707: a new key lets a link drop a keepalive's packets long afterwards, with no finding

Status: fixed

**Found by.** A tester (a model). The fix of [N704](N704-new-key-accuses-quick-keepalive.md) caused it, and was never released.

**How it showed.** A keepalive of 50 a second ran through a chain whose last function took 100 ms. 15 s after a new key, a link dropped three copies, and the stream went on for 12 s.
There was no finding, or one of a single drop. The blocks were `identical_copies`, as they are with no drop.

**Cause.** That fix excused the last missing copies of a stream that had met blindness, however long ago. The tester's reading, which was not traced: a hop that keeps order hands a loss down to the newest copies,
and the rule took the newest copy so far for the stream's last.

**Fix.** The rule is undone. All three drops are told, on each of the three links.

**Test.** `tests/bugs/verdicts/old_key_change_excuses_drops.py`.

**Cost.** N704 is open again.
