# F61: a refused SYN that was tried again read `modify`

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** A normalizer picked a new offset at each SYN, and the server's second reset was accused.

**Cause.** A SYN began its own direction anew, but not the opposite one, which kept the offset that the first reset had taught.

**Fix.** A SYN that changes the translation also forgets the opposite direction, and a reset teaches no offset.

**Test.** `Translations.ARefusedSynMayBeTriedAgainWithAnotherOffset`. The tester's script passes.

**Cost.** None known.
