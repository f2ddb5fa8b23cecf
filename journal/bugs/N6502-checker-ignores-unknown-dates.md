# N6502: A simulated seed fails with `block_skipped_or_misnumbered`, since the checker goes by the dates of a record that has `dates_unknown`.

Status: fixed
Class: TEST

**Found by.** A developer (a model), in 1 of 1,500 fresh seeds. It is `simulate --seed 4088684013000899` on 81248cbb.

**How it showed.** The power of all nodes was cut three times, while the tagger's wall clock went back twice and both verifiers' too. The packets from 7.5 to 8.2 s were in a lost log.
Its open-ended record is in the right place in the list, but is dated 4.5 to 6.1 s and has `dates_unknown`.

**Cause.** Such a record stands for the rest of its log, whatever its times say ([N851](N851-all-clocks-back-shrinks-record.md)). `BlockMap::written_off` looks only at the times.

**Fix.** The audit takes such a record to reach from the blocks before it to the first block after it, and never past the tagger's last new log. Other records still go by their times.

**Test.** `DroppedTwin.N6502_*` has both sides. The seed has since moved, and was not played.
