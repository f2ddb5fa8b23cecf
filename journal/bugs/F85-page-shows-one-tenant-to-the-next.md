# F85: The web page showed one tenant's incidents and live stream to the next who signed in

Status: fixed

**Found by.** A tester (a model), in the first check of 9bb1a7a.

**How it showed.** Sign in, leave the page, open it again, sign out, sign in as another, and press Back twice. One Back showed the
first tenant's chain name and search.

**Cause.** The browser kept the first page alive in its back/forward cache. Nothing listened for `pagehide` or `pageshow`, and a
view's key did not hold the token. The history's entries hold names and searches in their addresses, and signing out rewrote only
the last.

**Fix.** `pagehide` stops the view and empties the page, and `pageshow` draws it afresh. A page cannot delete history entries, so
each is stamped with a visit number that signing out changes. An entry with an old stamp is emptied when Back or Forward reaches
it. Serving the page with `no-store` was not enough to rely on, since browsers may cache such pages too, and it does nothing for
the addresses.

**Test.** `tests/cli/page_claims_check.py`, in Chromium: `test_signing_out_ends_the_history_and_pages_that_the_browser_kept`. It
turns the cache on, and waits for proof that the kept page came back. It fails on the old page.

**Cost.** A page that comes back reads everything again. The browser's own list of visited addresses is beyond a page's reach, and
the manual says so.
