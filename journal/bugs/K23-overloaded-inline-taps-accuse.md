# K23: overloaded inline taps once gave a false `tampered`, and told real losses in a later block

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `bench cluster` at 1.6 million packets/s.

**Cause.** Not traced. A mend for the second part has a test, but no such run has been made since.

**Fix.** Nothing was tried: the bugs of grade 1 came first.

**Test.** None fails every time. It shows only when real cores are short, which the simulator does not model, and no test may
check speed.

**Cost.** None.
