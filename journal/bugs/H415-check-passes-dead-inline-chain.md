# H415: For an inline chain through which no packet gets, chain check says that no mistake was seen.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** With a mistyped VNI nothing got through, and the check passed.

**Cause.** An inline tap answered a survey with no point, and a side with none was passed over.

**Fix.** An inline tap counts the chain's packets on each side.

**Cost.** None.

**Test.** `NamedEgress.H415_*`.

**Ran.** The tester's script: it gives `no_traffic`.
