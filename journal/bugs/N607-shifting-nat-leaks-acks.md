# N607: after a new key, a NAT that shifts sequence numbers can leak bare acknowledgements, and they read clean

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function with `nat` and `normalize` translated and shifted 50 acknowledgements after a new key, and then let 40 out as they came.
There was no finding and no unknown contents, against promise B5. The tester saw the same on a connection whose SYN was never seen.

**Cause.** Each shifted bare acknowledgement is a mere lookalike, so the connection's way stayed `guessed_ends` however many followed, and `fit_unchanged` returned `kNew`.
Mending that alone changed nothing, for no way had been learned. The connection's own acknowledgements of the log's first 4 s had been given up, and counted as rivals for 30 s.

**Fix.** Only another connection's lookalike keeps a bare segment from teaching its ends, and none does if it keeps its IP id. The guess is proved once a second segment with other numbers has the
same offsets, when no unseen packet can be inside. A segment that then leaves as it entered is in doubt, as on any translated TCP connection ([N409](N409-untranslated-gets-no-finding.md)).
The same holds for a stream that is only shifted. The proof accuses nobody. What was known before the new key is [N631](N631-new-key-frees-nat.md).

**Test.** `tests/bugs/verdicts/shifting_nat_leaks_acks_clean.py`, `Lookalikes.AcknowledgementsAloneShowThatAConnectionIsChanged` and `UnseenAcknowledgementsDoNot`.

**Cost.** One more search for a shifted bare segment, until its connection is proved.
