# N2941: If a function that shifts sequence numbers repeats or alters a segment, the next link can be accused in its place.

Status: fixed
Class: WRONG

**Found by.** A tester's (a model's) random captures gave the lead, and a developer (a model) repeated it on the real programs of 518afbab.

**How it showed.** Promise 4. A function with `normalize` added 4,321 to each number and sent one segment twice. The only finding was an `inject` on the next link.

**Cause.** The repeat had no tie. By its shifted numbers it lay across two later segments, and was taken for altered pieces of both, though none of its bytes agreed.

**Fix.** A frame that differs in every piece is no recutting, unless it begins where a packet does.

**Cost.** None known.

**Test.** `MergedDeeds.N2941_*`, which fails without the fix. The random chains that first showed the bug pass.
