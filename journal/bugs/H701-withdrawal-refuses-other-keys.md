# H701: Withdrawing one key makes a gateway refuse the tenant's other, valid keys with 401, which ends their followers for good.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** api.md, Commands: "If a gateway fails, or the reader stays behind on it for 5 to 30 s, it resumes on the next with no gap or repeat."
- **What happens:** a gateway is cut off from group 0 for 3 s, and the tenant withdraws some other key. 29 of 30 reads with a valid key get 401, "the token is no longer valid". `incidents --follow` exits 2 and does not try its second gateway, so the later tampering is never printed. The random checker met such a 401 too. With no fault, 86 withdrawals under 61,183 reads gave none.
- **Cause:** `LedgerAccess::allows` (gateway/tenant/ledger_access.cc) knows only that something of the tenant's was withdrawn, and answers `kDenied` for all its tokens. That was right when a tenant had one.
- **Runs:** 3 of 3. Control passed. **Fix:** answer `kUnavailable` there.

**Test.** `tests/finds/clients/withdrawal_refuses_other_keys.py`, which is expected to fail.
