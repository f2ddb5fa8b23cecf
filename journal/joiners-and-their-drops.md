# Telling the drops that a joining instance hides

**The problem.** An instance is blind from its listing until its log begins, which is 0.1 s or more. No log says which instance a packet was bound for, so each drop on the link to its stage in that time got no finding ([N4664](bugs/N4664-joiner-excuses-its-link.md)).
In a cloud that is at every migration.

| Option | Result |
|---|---|
| Take it that nobody sends a joiner traffic before `chain apply` returns | Not built. An operator who is early would be accused, and an honest network may not be. |
| Remember every packet that enters the link during the gap, and strike out those that come out | Not built. It is the simplest rule, but costs a table entry for each packet of a busy chain, and no checkpoint could hold that. |
| Remember the extra packets below, and await only those that are overdue on the link | Built. An idle standby costs nothing, and a busy one 8 bytes a packet. It told all 3 and all 9 hidden drops of our stories, and all 350 of the tester's. |
| For a function that changes packets, give up at the first extra packet | Built first. One forged packet would then excuse every drop of the gap. Now each excuses one. |
| Use it for every blind instance | Not built. A dead or sleeping server loses what is sent to it, and the manual calls that unknown. It would be a new promise, and not a fix. |

**Why 9 s.** Nothing overtakes a packet at an instance that has no log, so only the stall limit holds on each of the three hops. The block cannot wait so long, so the finding is a stray.

**A wrong guess.** For [N8042](bugs/N8042-leaving-instance-hides-injections.md) we planned to keep the core whole across a change of instances. A busy chain is often away on another thread at that moment, and would have fallen back on its last checkpoint.
Making the checkpoint keep a filter mends a move too.
