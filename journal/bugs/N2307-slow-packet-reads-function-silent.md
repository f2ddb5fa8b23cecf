# N2307: A busy firewall that may drop only some packets still reads as silent, if it lets some of those go late.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** verdicts.md gives `function_silent` if it "let nothing out at all". A firewall passes 100 packets a second. Of two ports that it may drop, it blocks one and holds the other for 2 s.
10 to 18 blocks had that reason, in 3 of 3 runs. With `may_drop` for all there is none (1 run), nor with holds of 0.6 s (1 run). This is left of H103, and was the same before f04d657a (1 run).

**Cause.** The fix of H103 shared the last exit among a function's legs, but not the newest entry to have left. So that leg seemed only to work off a backlog.

**Fix.** Both are shared.

**Test.** `Excuses.H103_N2307_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
