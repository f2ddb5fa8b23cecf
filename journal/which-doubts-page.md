# Which doubts page

**The problem.** `coverage_lost` was a warning only if one incident spanned 10 s. So 400 injections beside two restarts paged nobody (Q11), and two plain restarts 19 s apart did (U42).

**Unknown time adds up,** for each reason and place, and a quiet minute takes a second off. A sum that is only forgotten after some quiet time lost: an honest spell every few minutes would page in the end.
One sum for all causes lost too, since a rolling restart of five taps would page. `misaddressed` and `unchecked_change` come with honest multicast and ICMP, so they add up only within an incident.

**A deed under an excuse is `suspect`.** The core does not say whether an excused packet passed the blind tap.

| Option | Outcome |
|---|---|
| Any excused extra packet | Every plain restart of a kernel witness has those. |
| One that is seen well after the gap's end | It misses all deeds within the gap, and pages for a slow hop. |
| The core's `is_foreign` | It keeps names only for a function with several instances. |
| **Count both sides** | Each packet that passed is missing above and extra below, so the counts must agree (`verify/gap_balance.h`). |

We printed every suspicion in the verifier's tests. Streams of identical packets gave surpluses of 10 to 308 with no deed, since one copy comes out in another's place. Their connections are now left out.
The histories and the keepalive stories now fail on a suspicion without a deed. The histories then showed twins that are inside as a gap begins, which give a surplus of one or two.
So up to 8 extra packets of connections that were also in the gap's shadow raise none.

An extra packet that is excused only because a restarted witness has forgotten what its function held is suspect as well. A function that truly holds a packet for over 3 s then raises a warning.

**Wrong guess: that a deficit is a drop.** It held at 200 packets/s. But the core gives up packets that are on their way near a gap, and the witness may log them after all. So most honest chains of 2,000 packets/s paged at a restart
([N8086](bugs/N8086-plain-restart-reads-suspect.md)). So a deficit counts only packets that are proven overdue.

**What no count shows.** A drop before a blind exit, an injection at a blind tagger, a change of a packet, and a drop beside a blind witness whose function may drop. Nor do we judge while two taps have trouble, behind a function that makes packets, or across a change of owner. Those page only by adding up.
