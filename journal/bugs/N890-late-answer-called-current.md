# N890: an answer that waited on its way back is called current

Status: fixed

**Found by.** A tester (a model).

**How it showed.** The way back from the gateway stalled for 7 s. Nearly 6 s after a tampering became readable, `incidents` and `observe` said that
nothing matched, and `current`.

**Cause.** The commands counted `age_ms` from the answer's arrival. A follower likewise took its first line's arrival for the start of the stream.

**Fix.** Both count from when the request left, which is the earliest that the gateway can have spoken. The time to connect is not counted.
This entry is of the commands; the web page has code of its own.

**Test.** `tests/bugs/clients/late_answer_called_current.py`, and `test_a_stream_whose_first_line_waited_is_not_current` in `tests/cli/commands_claims_check.py`.

**Cost.** The age now includes the request's way there and the gateway's time over it, so a slow search may say `BEHIND` up to a second early. A stream
that was slow to be admitted keeps that delay. If it is over 0.5 s, the follower opens a new stream (N899).
