# N2307: A busy firewall that may drop only some packets still reads as silent, if it lets some of those go late.

Status: open
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** verdicts.md gives `function_silent` if it "let nothing out at all". A firewall passes 100 packets a second. Of two ports that it may drop, it blocks one and holds the other for 2 s.
10 to 18 blocks had that reason, in 3 of 3 runs. With `may_drop` for all there is none (1 run), nor with holds of 0.6 s (1 run). This is left of H103, and was the same before f04d657a (1 run).

**Cause.** Only read. `Counter::note_exits_of` shares `last_exit_` between legs, but not `newest_left_`, which `was_silent_on` uses too.

**Test.** `tests/finds/core/slow_packet_reads_function_silent.py`, which is expected to fail.
