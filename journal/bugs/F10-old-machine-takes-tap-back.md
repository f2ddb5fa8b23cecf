# F10: An old machine that restarted took a moved tagger back, and honest packets read `inject`

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** The verifier read the idle old tagger, while the traffic went through the new one.

**Cause.** The newest process won a name, wherever it ran.

**Fix.** A machine that a node has left is refused under that name, unless `init` has made it a later certificate
([N153](N153-restore-forgets-moves.md) and [N182](N182-move-judged-by-two-clocks.md) mended how that is told). We weighed letting it back while the new holder is down. It would then win during
any restart of the new one.

**Test.** `Moves.OnlyALaterEnrolmentBringsATapBackWhateverTheClocksSay`, and `tests/bugs/operator/old_machine_takes_tap_back.py`.

**Cost.** To move a tap back, its old machine needs a new bundle.
