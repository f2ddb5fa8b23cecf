# N4607: On a card, frames get past a tap unnoticed behind a filter that is gone before the tap looks.

Status: fixed
Class: CLEAN

**Found by.** A model that [reviewed](../test-reviews-ports.md) the fix of [U6](U6-frames-get-past-kernel-tap.md), and had written none of it.

**How it showed.** On a bridge device, whose counter the tap treats as a card's, a filter was put before the tap's, took one frame past it, and was removed. The tap logged neither the frame nor a lapse.
It takes `CAP_NET_ADMIN` in the tap's namespace. By reading, the same holds for XDP and tcx, and for the slack at `tx` behind a shaper or a guest's ring.

**Cause.** News of a filter only makes the next sample ask what stands before the program now.

A program that a sample had seen was also forgotten at the next, for the time between the two.

**Rule.** A sample counts as behind another's program if one may have stood before the tap's at any time since the last sample. U6's rule then says which such times are not watched. Four things show it:

| Evidence | Covers |
|---|---|
| The last look, and one at the attachment | What was there and has gone. So news of a removal needs no reading, and a tap that has exited is not taken for a stranger. |
| Netlink's news, which the auditor reads from its own socket after each sample | A filter of chain 0 at the tap's priority or before, unless it is a tap's or only mirrors; a changed `mirred` action; XDP. Lost news counts as all of these. |
| Tcx's revision | It rises by one with each change. If it has risen by more than the two lists explain, something came and went. |
| A look at XDP with every sample of a card | A program that a BPF link attaches, of which there is no news. It was looked for every 5 s. |

| Option | Verdict |
|---|---|
| Doubt a card after any news of its filters | It would be blind whenever another tap attaches there. |
| Read the news where `Hooks` does | The audit's `through` would already have been given out, and only `Balance` knows whether the counts have slack. |
| Have taps count their own changes to tcx | They are in several processes, and one may die before it counts. The lists need nobody's word. |

**Cost.** None in the test when another tap comes or goes. If one leaves tcx and another joins between the same two samples, a card is not watched for 0.5 s. So it is if a stranger's program comes and goes behind the tap's, since the revision does not say where.

Linux lists a `u32` filter of the other hook too, if both hooks have one at that priority. That costs sight, as it did before, and made the first test fail.

**What no tap can see.** An XDP program that a BPF link attaches and removes between two samples, 0.12 s apart. Linux sends no news of a link, keeps no revision of XDP, and a card's counter has slack. So all that a tap can read is the same without it.
Like U6's `bpf_redirect_peer`, it takes privilege in the tap's own namespace. The manual states it.

**Test.** `CardAuditTest.N4607_*` and `AuditTest.N4607_*`. The four that want a doubt on a card failed without the fix. The expected failure hid no frame in 50 tries once the fix was in. No real card was run.

**Review,** by a second model. Accepted. "All that a tap can read" is a little too much: links have rising ids, so a tap could learn that somebody on the machine made one, though not where. To doubt every card for that would blind it on most hosts.
The case needs no such proof. Only the server's root can do it, and a server is trusted for its own chains.
