# H718: One tenant's reads of its audit trail stall the gateways, so other tenants' verdicts come seconds late.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** api.md, Limits: "A tenant's share of the gateway's thread: A third". Promise 9.
- **What happens:** a tenant with 1,000 entries reads `/v1/audit` on 800 connections. Another tenant's slowest verdict took 4.6, 2.8 and 2.9 s, against 1.1 s in the control. With 200 it took 12.1, 0.8 and 5.9 s, and with 3,000 it took 9.5 s. In one run with 3,000 connections, each of the three ledger nodes in turn grew from 50 MB to between 1.3 and 1.9 GB.
- **Cause:** `OperatorApi::show_trail` (gateway/operator/api.cc) has no limit on reads under way, and converts each page of 1 MB three times on the gateway's thread, uncharged.
- **Runs:** 6 of those 7 passed the promised 2 s. The delay varies much, and the cores were shared. The script's limit, 2.2 s, was set after those runs. One run of the final script took 4.9 s. Control passed. **Fix:** send it through the tenant's lanes, and charge its bytes.

**Fix.** The trail is read through the tenant's lane, 3 at once with 256 waiting, and its bytes are charged to the tenant's share of the thread. A page is
converted once.

**Cost.** Reads past those limits get a 429. A read waits 1.5 s for a leader, as other reads do.

**Test.** `AuditTrail.H718_*`. It checks the limit, and no delay. The tester's script passed on the real programs, once with the trigger and once without, on
shared cores.
