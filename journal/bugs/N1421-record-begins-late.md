# N1421: the record of a lost log began 8 ms after its first packet

Status: fixed
Class: LOSS

**Found by.** A developer (a model), in 1 of 3,000 simulated seeds with small logs: 910000977.

**Cause.** A new log's start went to the wall clock by way of the verifier's timeline, with two measurements of the tagger's clock that were seconds apart. The mark took that date with no allowance for their errors.

**Fix.** It is dated 100 ms earlier, as an idle chain's mark is.

**Test.** `Judging.N1421_*`. The pinned seeds no longer played the bug ([K106](K106-samples-pass.md)).
