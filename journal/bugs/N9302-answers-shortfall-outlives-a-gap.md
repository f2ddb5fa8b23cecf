# N9302: Seconds after a gap or a move, an honest router's late errors read as injections.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in simulated time, while testing [N8077](N8077-witness-restart-hides-forged-errors.md)'s fix. No release had it.

**How it showed.** A link lost 100 packets of one connection a second, and answered each 2.9 s later. After a witness's restart 32 to 45 errors were told as `inject`, and with a verifier's restart too, 220 to 240.

**Cause.** An answer first took any loss of its connection, and a gap or the last owner's count only if there was none. So those about hidden losses took later ones, and the shortfall moved on until the gap was out of reach.

**Fix.** An answer takes what ends soonest: a gap with no bound, then the last owner's losses, and then its connection's.

**Cost.** Real losses beside such a gap are left for later answers, one each.

**Test.** The stories with a move in `MarkedAnswers.N8077_NorDoesItAccuseAnHonestOne`, 10 of which fail without it.
