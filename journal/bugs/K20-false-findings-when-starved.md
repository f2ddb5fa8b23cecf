# K20: on a machine so short of CPU that links run seconds late, a run can have one or two false findings

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `bench cluster --seconds 10 --rate 42000 --chains 60 --servers 8`, on three cores.

**Cause.** Not traced. Some may be the checker's (K108).

**Fix.** Nothing was tried: the bugs of grade 1 came first.

**Test.** None fails every time. It shows only when real cores are short, which the simulator does not model, and no test may
check speed.

**Cost.** None.
