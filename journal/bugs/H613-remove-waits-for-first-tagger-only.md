# H613: `chain remove` succeeds and the chain closes while its second tagger has not heard, and goes on cutting blocks.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** With a chain's second tagger cut off, `chain remove` exited 0, and that tagger went on cutting blocks.

**Cause.** Three places knew only the first tagger.

**Fix.** The command and the closing both await every tagger: [one rule for being in effect](../when-a-change-is-in-effect.md). Until all have confirmed, `chain
list --removed` names them all.

**Cost.** A chain with a dead second tagger takes as long to close as one with a dead first.

**Test.** `InEffect.H613_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
