# U40: The manual still says less than the requirements promise, or contradicts itself, in some places.

Status: open
Class: OTHER

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

The documents contradict each other or the requirements in 35 places.

**Where each stands.** A developer (a model) searched the rearranged manual for these places. The numbers are those of the list of promises.

| Places | State |
|---|---|
| D22, D31, D40 | Settled in `docs/known-issues.md`. It keeps proven limits apart from chosen ones, and K3, K10 and N975 say what is true today. |
| D13 | Settled in the threat model: a manifest file has one sum of the whole capture. "Envelopes" in the tap protocol should say that a live tagger sends each run's sum. |
| D28, D30, D39, D44, D45, D47 | Settled by the rearrangement. One side is gone, or the lost rule is back. |
| D23, D43 | No contradiction. An interface is no longer called an instance, and "most have heard" is the opposite of "half or more have not". |
| D16 | The API's page says that a chain's id is never reused. It should link to the exception in the page on backups. |
| D26, D33 | The page on chains should say that `carries = "none"` is clean as a guest, and that a change of instances keeps `settings_version`. |
| D41 | The page on verdicts should say that a finding names the true connection if it names one. |
| D42 | The page on backups and `openapi.json` should say that the provider's keys serve too. |
| D46 | The page on installing should say that `chainwitness@NAME.service` has no reload. The advice on spares is gone. |
| D12, D35, D36 | The manual is true, and the requirements lack its case. A pcap cannot mix link types, a router's answer is a packet that nobody sent into the chain, and pf clears "don't fragment". |
| D2, D4, D5, D9, D20, D21, D24, D25, D27, D29, D32, D34, D37 | The product falls short of the requirements, and the manual admits it. Only a fix of the product settles these. |
| D38 | The quiet server has a figure for sizing, but no measured cost of its own. |

**Test.** None. Only reading shows it.
