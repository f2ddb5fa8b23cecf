# A gap has a route

**The problem.** A hop folded the gaps of all its instances into one time. So a dead exit of one direction excused the other's drops (H205), a dead tagger the other direction's injections (H206),
and one tagger's lost run its sibling's drops (H305). Testers (models) showed each on the real programs.

**The rule.** A gap excuses a packet only if that packet can have passed that tap in that time.

| Option | Why not, or why |
|---|---|
| A last hop for each direction | It mends H205 alone, renumbers the hops in every saved core, and one exit may serve both directions. |
| One list of the taggers that a hop lacks, and one of the exits that a point lacks, as a reviewer (a model) tried | Two rules for one thing. It misses a tagger that sends straight to an exit, and a function's shadow on the other direction's exit. |
| Each link lists the pairs of instances that never meet, and each gap keeps its source | Chosen. Deadlines, shadows and missing packets all go by that one list. |

A joiner's gap also needs a start, since nothing was sent to it before it was listed. The reviewer guessed that from the start of its log, and accused falsely in two seeds.
So the core only takes `Gap::listed` from its caller.

Copies that came from several sources are still excused by any gap of their hop. A count is still the hop's, so it can pay for a packet that is beside another instance's gap.
