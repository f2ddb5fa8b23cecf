# K109: tests were skipped without failing where root, a user namespace or the public captures are missing

Status: fixed

**Found by.** The project's own records, as a test in doubt. The judgement and the fix are a reviewer's (a model) that wrote none of the product.

**How it showed.** A green run did not say that they ran.

**Fix.** Skipping is right for a user without the privilege, so `make test` still does. `make test-unskipped`, for a release, then fails on every skip but those of
cases that do not exist, such as XDP at a `tx` point. A test that skipped because the machine paused it fails it too. CI keeps to `make test`, since its machine is not ours
to choose.

**Test.** By hand: `tools/check-skips` passed a real report with `OneHistory.OnRequest` skipped, and failed it with the reason changed to want of root. The whole
target has not been run.

**Cost.** None.
