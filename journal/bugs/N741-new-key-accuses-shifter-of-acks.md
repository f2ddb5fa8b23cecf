# N741: after a new key, a function that shifts a stream of bare acknowledgements is accused

Status: fixed

**Found by.** A tester (a model), on the real programs, in three forms.

**How it showed.** An honest function shifted a download's acknowledgements, which had no IP ids. After a new key it got up to 1,400 `drop` findings. With `may_drop` the last ones read `inject`
when the download ended, 35 s later. A slower one with every permission had about 130 blocks read `late_or_injected` long after the key.

**Cause.** An acknowledgement that was inside at the change was tied to a later lookalike. That taught a wrong offset, and the ties stayed out of step. The earlier settings' translations had the right one, and did not guide the choice.

**Fix.** While packets from before the change may be inside, a segment is not tied to one that it fits only against the earlier offsets, unless it keeps that one's IP id. It is in doubt, and teaches nothing.
A segment that has those offsets confirms them, so a later change is a finding again.

The first try went only by offsets that were sure. The slow function stayed out of step, since its connections' SYNs had not been seen. A guess that has been proved now counts too.
After a restart there are no earlier offsets: see [N450](N450-shifted-lookalikes-after-a-restart.md).

**Test.** `tests/bugs/verdicts/new_key_accuses_shifter_of_acks.py` and `Lookalikes.AcknowledgementsFromBeforeNewSettingsTakeNoLaterOnesPlace`. The tester's other two scripts pass too.

**Cost.** A function that really takes another offset at a change of settings has that stream in doubt for up to 4 s, and not for one segment.
