# N3244: A server that was out of the settings during `init --new-authority` gets a bundle with the former authority's certificate, and cannot join.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 73ce32a2.

**How it showed.** A server is taken out of the settings, the authority is replaced, and the server is listed again. `init --bundles` exits 0. The node stays down, and its log gives no reason (2 runs of 2).
In another run `openssl verify` refused the bundle's certificate against the bundle's own `ca.crt`. If the server stays listed, it joins. 518afbab has it too.

**Promise.** [The runbook](../../docs/runbooks.md#add-or-replace-a-machine): with a new bundle, "It joins by itself."

**Cause.** `replace_authority` leaves the identities of unlisted nodes in the set-up folder, and `serves_as` does not ask who signed one. By reading, it lasts until that file is an eighth of its life old, which is 21 hours by default.

**Test.** `tests/bugs/operator/relisted_server_gets_former_authority.py`.

**Fix.** A certificate is kept only if the present authority has signed it. The same script is now marked as fixed.
