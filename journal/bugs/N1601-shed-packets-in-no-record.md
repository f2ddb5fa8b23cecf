# N1601: a few packets of a shed chain lay in no block and no record

Status: fixed
Class: WRONG

**Found by.** The fleet's second rehearsal, once, on one of its machines.

**How it showed.** The checker gave `block_skipped` for 76 packets of a busy chain. The four that it kept all left in the same microsecond, 8 s after their zone was joined again.
The chain had moved to another machine's verifier meanwhile. Records rightly covered 1.56 million other packets that this machine's taggers passed unlogged. Nothing shows that harm read clean.

**Cause.** `LostTime::add` placed a lapse by one measurement of the tap's clock, and dropped that measurement's error. `Strays` then dated it by a round that was placed with another, and allowed only for the present error.
So a record's edge could fall short. With a new owner whose first pulls take 30 ms one way, 1 edge of 100 did in the simulator.
The rehearsal kept no verdicts, so we cannot prove that this was its cause. We therefore followed a count from the kernel program to the ledger, and found five more ways, by reading:

| A lapse got no record, or too short a one, if | Now |
|---|---|
| The verifier was set aside between hearing of it and its next step. The checkpoint called it recorded. | A checkpoint first writes what is waiting. |
| It began or ended before another that an earlier owner had recorded. Lapses do not come in order. | A checkpoint vouches only as far as the tap was complete, and a lapse is not cut at that time. |
| It ended no later than one of its kind that had been read, and its pull was lost. The next session took it for a repeat, count and all. | The tap has each end after those that were read. |
| It came with a restarted machine's first answer, and was compared with a time on the old clock. | One from after the owner began is always news. |
| The mark was saved past it before its record was due, and then both owner and log were lost. A lost log's record reaches back only to the mark. | Such a mark comes with a checkpoint. |

We found no fault in the program's counting or in `Reader::tell_count`: a packet is counted before it leaves the program.

**Fix.** A record is widened by both errors and by the drift between the two measurements, and so is that of a lost log. It may repeat another, but is never left out.
Like every verdict, it is dated by the tagger's wall clock as that stood near its time.

**Test.** `N1601_*` in `tests/verify/verdicts/unlogged_spells_test.cc`, `tests/verify/lost_time_test.cc` and `tests/tap/lapse_log_test.cc`. Only the first of them was run on the old code, where it fails.
