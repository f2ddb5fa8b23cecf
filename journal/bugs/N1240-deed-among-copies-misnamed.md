# N1240: among identical packets, a finding may lack the true kind or hop, or lie in another block

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in the simulator, after the switch to [deciding by counts](../deciding-by-counts.md).

**How it showed.** In 9 of 4,000 seeds. The verifier before the switch had 1 in 3,000. Each has a real deed on that connection, and all nine list copies among its deeds.
For example, a retry that was led round the DPI reads `drop` on the link before it, with no `or`.
A later sweep had 35 in 16,000. In 8 more, such as 355176027001844, a deed was told twice. That one is among 323 copies; the others were not looked at.

**Cause.** Not traced. A half is taken to be lone if its own hop held no copy of it. Probably its other half has cancelled against a copy at another hop, or another deed's.

**First idea.** A finding should list every deed whenever its packet has had a copy anywhere in the chain lately.

**Fix.** [naming-deeds.md](../naming-deeds.md) has the causes as traced, and the rules. Part of it was the checker's.

**Test.** `Simulations.N1240_NameEveryDeedAmongCopiesRightly`.
