# V904: A tenant's `sendfile` of a file that is being updated is a critical `modify` on honest links.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on 0.7.0: 26 to 32 findings in 1,000 packets.

**Cause and fix.** As for [V903](V903-a-function-rewrites-what-it-has-sent.md). The page changed between two taps. The tagger now gives the frame bytes of its own before it logs it.

**Test.** `LentPagesTest.V904_*`. `tests/bugs/field/sendfile_accuses_link.py` is the tester's script. It has no mark, since it has not had 20 runs under load.
