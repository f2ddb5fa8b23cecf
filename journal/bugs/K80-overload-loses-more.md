# K80: an overloaded inline tap loses far more than the excess

Status: open

**Found by.** The project's own documents.

**How it showed.** About 40% at 1.6 million packets/s, in the project's earlier figures. That run was not repeated.

**Cause.** In a model, a tap reads what it then sheds, which takes time from what it passes on, and it sheds more to shorten its backlog. Whether that is all of
the live loss is not traced.

**Fix.** None, and none was tried. Shedding in the kernel has K81's difficulty.

**Test.** `FloodGuardTest.Open_K80_AnOverloadedTapLosesLittleMoreThanTheExcess`, on that model.

**Cost.** None.
