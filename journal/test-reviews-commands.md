# Tests that 329e0860 changed

A tester (a model) who wrote none of that commit read these changes. It did not run the tests.

| Test | Judgement |
|---|---|
| `Lagging.RefusesEveryTokenWithin31s*`, now `Lagging.N1460_*` | Accepted. The old one demanded reads after 60 s without group 0, which issue 46 forbids. The new one checks both 29 s and 31 s. |
| `Lagging.ServesWithoutGroupZero*`, now `Lagging.H701_*` | Accepted. The token is still refused on each path, and the other tenant's 200 shows that the 503 is for the withdrawal. |
| `reads_end_with_group_0.py` | Accepted, for the same reasons. It still demands exact statuses. |
| `Api.ATenantReadsOnlyItsOwnChainsOnEveryEndpoint` | Accepted. An empty tenant is still refused, with 400. |
| `Commands.InsertAndRemoveAFunction` | Accepted. The field is gone, and `operator_api_test.cc` checks whom an insertion waits for. |
| `Path.N1010_*`, `two_servers.py`, `NextHopsTest` | Accepted. They follow a new type, a protocol's name and a new case, and demand the same. |

The commit also deletes 32 testers' scripts, so CI no longer runs those cases on the real programs.
H618 says `fixed`, but [N2340](bugs/N2340-former-vni-goes-to-another-interface.md) is the same leak, and H618's first sentence still holds.
