# What an acknowledgement may cover and erase

**The problem.** It overwrote whatever was there, and covered whatever the incident had become (H504, H1201, H1203 to H1205, H1207).

| Option for notes | Outcome |
|---|---|
| Refuse with 409 unless the request names the present note | The usual way. But the manual says that a note replaces the last, so every script that adds a second note would break. |
| Refuse only another author's | Colleagues who share the tenant's token are one author. |
| **Keep the earlier note, unless the request names it** | Chosen. Old scripts get their 200 and read their own note back, and nothing unseen is lost. |

An incident lives in its chain's head while it is open, so it keeps four earlier notes of the tenant and four of the provider. Past that, the writer's own oldest goes, which lets a bot update its note for ever. A writer with none there gets a 409.

Harm is the packets that the findings name, or all of the incident's if it has none. An acknowledgement that an earlier release saved has no count, and lapses only by severity. A logged command without an id is replayed as it was first applied, so that replicas agree.

**Costs.** Up to 10 KB of notes an incident. The provider's acknowledgement needs group 0, since its entry in the trail comes first. If the ledger then fails, the trail has an entry for an acknowledgement that was not saved. The other order could hide one that was.
