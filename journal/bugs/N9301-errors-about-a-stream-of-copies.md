# N9301: An honest router's errors about a stream of identical packets read as injections.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in simulated time, while testing [N8077](N8077-witness-restart-hides-forged-errors.md)'s fix. No release had it.

**How it showed.** Seven packets were repeated, and a link lost and answered every tenth. 23 to 51 of 200 errors were told as `inject`.

**Cause.** An answer waits 4.5 s for its loss to be proven. In a stream of copies a drop looks like a longer queue, and may never be.

**Fix.** Each identical entry that the core gives up, since they have not all come out, may stand for a loss of its connection.

**Cost.** A link that loses one packet of such a stream may forge an error about that connection for each later copy. Those blocks are of unknown contents already.

**Test.** The stories with copies in `MarkedAnswers.N8077_NorDoesItAccuseAnHonestOne`, all 20 of which fail without it.
