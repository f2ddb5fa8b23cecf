# N916: taking a function out loses packets that are slow to cross it

Status: fixed

**Found by.** A tester (a model), beside N911.

**How it showed.** The link before a function and the function each held packets for 2.5 s, within the limits. `chain remove-function` lost 39 of 160, though the manual says that it loses none.

**Cause.** A witness that has left forwards for 3 s (`kLingering`), which allows for one hop. A packet may have two to go, and two more for each function before it that leaves in the same change.

**What was tried.** Nothing was built. The witness would have to linger for 6 s for each function that leaves with it. The hold on a VNI and the time in which an injection is not proved (N911) must grow with that.

**Fix.** [An inline path never changes](../fixed-paths.md).

**Test.** `tests/bugs/verdicts/successor_chain.py`.
