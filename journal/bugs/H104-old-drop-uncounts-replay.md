# H104: A keepalive that is replayed 41 s after another copy was dropped leaves its block clean, and is shown only as a sequel of 0 packets.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** verdicts.md matches a dropped packet only "within 30 s". The brief, promise 3: "Copies are matched within a stated time window".
- **Seen.** One keepalive is dropped, and another is replayed 41 s later. Its block is clean, and no packet is counted. It is not wholly hidden: a stray shows an `inject` sequel of
  0 packets, and the manual does say that a sequel may be a deed of its own. This is `old-drop-hides-replay`, and it needs no restart of the verifier.
- **Cause.** `Counter::enter` renews the name in `lost_` at each copy, so it never expires while the stream lasts. `Teller::add` then sets `may_be_late`.
- **Runs.** 3 of 3. 207f277 does not have it.
- **Fix.** Renew the name only while the class has had no cut since the loss.

**Test.** `tests/finds/core/old_drop_uncounts_replay.py`, which is expected to fail.
