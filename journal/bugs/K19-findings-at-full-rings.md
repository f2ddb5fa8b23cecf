# K19: when tampering meets full rings, findings may name untouched packets, or have the wrong kind, count or block

Status: open

**Found by.** The closing fault check of `9bb1a7a`: 13 such findings in four runs (not our runs).

**How it showed.** With `faults --seed 77208 --seconds 70 --rate 40000 --chains 80 --servers 4 --only everything_pause --tamper 0.002`.

**Cause.** Not traced. It still shows, now that the checker takes the tagger's records (K6). Four cores fill the rings with `faults --seed 77208 --seconds 50 --rate 30000 --traffic bulk --chains 8 --servers 2
--only everything_pause --tamper 0.002`. Three such runs, with about 10,000 deeds in all, gave one stray `modify` that the checker could not match to a deed, and three injections that it found neither told nor excused.
About 3% of the deeds had no finding in a block that was `tampered` for others, probably because a lapse excused them. The checker keeps no record by which to trace any of these (K108).
One run of the outside check, with taps of all kinds, also had one `inject` too many near an overflow.

**Fix.** None was tried.

**Test.** None yet: no case is known that fails every time.

**Cost.** None.
