# N182: If the set-up machine's clock was ahead, or its folder was shared, a machine that a tagger had left took it back

Status: fixed

**Found by.** A tester (a model), by reading. I showed it on the real programs.

**How it showed.** The first bundles were made by a clock an hour ahead. The tagger moved, and its old machine restarted. 4,825 honest packets read `inject`.
Another tester (a model) showed the same with right clocks: a machine that runs from a copy of the set-up folder signs itself a new certificate when it boots a day later.

**Cause.** The fix of [F10](F10-old-machine-takes-tap-back.md) let a machine back if its certificate was issued after the move. The first time came from
the set-up machine, and the second from a ledger node. A clock that was behind refused a new bundle in the same way.

**Fix.** That of [N153](N153-restore-forgets-moves.md): enrolments are compared, and `init` raises them by at least one whatever its clock says. A certificate that is only signed again keeps its enrolment.

**Test.** `tests/bugs/operator/old_machine_takes_tap_back.py --fast` and `old_copy_takes_tap_back.py`. `Moves.OnlyALaterEnrolmentBringsATapBackWhateverTheClocksSay` replaces F10's
`Moves.OnlyANewCertificateBringsATapBack`, which compared times.

**Cost.** None.
