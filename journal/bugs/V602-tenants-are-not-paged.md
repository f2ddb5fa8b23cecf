# V602: Once the tenants' records passed 32 MiB, a gateway that restarted never served again

Status: fixed
Class: CRASH

**Found by.** An outside tester (a model), on 144d76e4, with 1,100 tenants that each had four destinations.

**Cause.** Only chains ended a page of news. All tenants that had changed since the last chain came in one message, which passed the limit. Expulsions were not paged either.

**Fix.** Every list that can grow ends a page: the update stops at the revision at which chains, tenants or expulsions first fill one. Tenants are indexed by revision, so a change of one no longer walks them all.
Expulsions still come ahead of their page, up to 20,000 at once, and a node's lease on its trust is renewed only by an update that has them all. Ledger nodes ask each other only for those after their own revision.

One chain's record can still outgrow a message. That is V606.

**Cost.** A field of edition 6. In the script the gateway serves again after 1.2 s.

**Test.** `LongLists.V602_*`, and `tests/bugs/ledger/many_tenants_settings_lock_out_gateways.py`.
The script takes 35 s of several cores, so CI runs only the first.
