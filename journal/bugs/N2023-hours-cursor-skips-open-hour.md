# N2023: The cursor of `/hours` passes the open hour, so a reader that polls with it never sees the rest of that hour

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** api.md: "You have read all those verdicts once an answer's `more` is false". After a first read, a packet was altered. The read with the
first one's cursor gave no hour, with `more` and `behind` false. The manual does not say that this cursor serves only for paging, as those of verdicts, flows
and incidents also serve for polling. 3 of 3 runs, one of them on 27175e74; the control passed.

**Cause.** Only read. `TenantApi::list_hours` gives the last hour's number plus one, even if that hour still grows.

**Test.** `tests/finds/clients/hours_cursor_skips_open_hour.py`, which is expected to fail.
