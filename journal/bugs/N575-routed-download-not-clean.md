# N575: a router's two-way capture is not clean if one direction is under a tenth of it

Status: fixed

**Found by.** A tester (a model), on the real programs. K10's fix caused it.

**How it showed.** 343 of 4,000 untouched packets were `not_captured`.

**Cause.** The other direction's TTL is higher at the exit, and that rise had to be a habit by itself.

**Fix.** A rise and a fall by the same number are one habit. A connection must still keep to one of them, unless both are large.

**Test.** `tests/bugs/captures/routed_download_not_clean.py`.

**Cost.** None. A small direction that crosses another number of routers is still `not_captured`.
