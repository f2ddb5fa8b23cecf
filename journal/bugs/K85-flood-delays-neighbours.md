# K85: one tenant's flood can delay another's verdicts to between 2 and 3.6 s

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `lab/storms.py build/chainwitness --servers 5 --chains 40 chains`, on four cores. Readers are told.

**Cause.** Not traced.

**Fix.** Nothing was tried: the bugs of grade 1 came first.

**Test.** None fails every time. It shows only when real cores are short, which the simulator does not model, and no test may
check speed.

**Cost.** None.
