# H1218: Search refuses some of the page's own names for connections.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Alter a packet of IP protocol 4 or 112, and click its connection. Or paste a name that ends "on VLAN 12".
- **Expected.** Its blocks
- **Seen.** "Cannot search"
- **Cause.** web/search_query.js

**What we did.** A number before two ends is read as a protocol, and "on VLAN" is passed over.

**Test.** `Currency.test_*H1218_*` in `tests/cli/page_currency_check.py`, in Chromium. It fails on the former page.
