# N3260: If a tagger joins and restarts before a verifier has read its log, its packets read `inject`.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in the simulator alone, on 1 of 150 fresh seeds of `NetworkFaults.NorWithSeveralTaggers` (880033).

**How it showed.** A tagger joined while the chain was behind, and was killed 8 s later. Some 12 s of its honest packets were told as injected on the first link.
That seed passes on 73ce32a2. By reading, the verifier then wrote the dead tagger off, and since 71a3af3f it waits for it.

**Cause.** The tagger's second log was taken for its first, and an inline tagger passes nothing on before that. So there was no gap.

**Fix.** A new tagger is blind from its listing, if its log follows another and no clock says that it began with the change.

**Cost.** One that merely hears of its listing late has that gap too.

**Test.** `AChange.N3260_*` failed without the fix, and the seed passes.

**A lead.** Seed 880143 of `NetworkFaults.ChangesAndFailoversHideNothing` hides one injection before an exit, half a second after another exit has left. 73ce32a2 does so too. It was not traced.
