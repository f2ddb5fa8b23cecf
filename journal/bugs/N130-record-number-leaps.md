# N130: after a verifier finds its saved mark unreadable, the record of the gap has a huge block number, and that flow's next blocks have lower ones

Status: fixed

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** `UnreadableState` threw away every "out of order" of the audit (K102). Asked only that each flow's numbers rise, it showed the
pool's record as block 4503599627370523, and then block 12. That breaks promise 6.

**Cause.** The number leaps so that no name is used twice, and the pool then went back to the tagger's numbers.

**Fix.** The pool numbers on from the record until the log ends, as it does after any other record. That is one case fewer, and a number that an
earlier record had shifted can no longer come twice. A flow of its own for the record, or the ledger's last number with the claim, would each have changed an interface.

**Test.** `FalseState.AFlowStaysInBlockOrderAfterAnUnreadableMark`, and `UnreadableState` with the whole audit. The audit lets the strays' numbers leap after this one
kind of record, and lets the record's own number leap.

**Cost.** The pool's numbers stay above 2^52 for the rest of that log.
