# Sweeping the simulator after the switch to counts

**The problem.** The verifier that [decides by counts](deciding-by-counts.md) failed 210 of 16,000 fresh seeds when it was first swept (not our run), where the one before it failed 3 of 3,000.
Our own first sweep, of 8,000 seeds at e23b5823, had 15 with a deed untold, 12 with a needless unknown and 30 with a wrong finding. Those last are in [naming deeds](naming-deeds.md).
We (a model) traced seeds by printing each gap, sighting and output of the core beside the truth.

## Faults of the product

| Entry | Cause | Rule |
|---|---|---|
| N1243, a false `intact` | Two new keys renamed a packet's tag past its block's | The tag by which a packet was dealt is a label that is never renamed |
| N1422, a false `intact` | A run that one owner lost and the next recovered was never given to the core | A lost run stays lost in a checkpoint |
| N1423, no more verdicts | Over 1 s of doubt about a checkpoint's time held back every log | The slowest log is never held back |
| N1420, an injection with no record | The mark passed a new log while the core waited for a tap | The mark never passes the core |
| N1421, a packet with no verdict | A log's start was dated with no error | It has the clocks' error |
| N1241, N1222, deeds untold beside lapses | See below | Whatever is excused is charged to a gap's count |
| N1242, `no_evidence` | One of several copies got the fate of a lone missing packet | A class of several gives `identical_copies` |
| N1223, names and counts lost in a replay | A checkpoint early in a replay skipped what was yet to be read, and names were looked up too soon | Both wait for the replay's own cursor |
| N1401, another connection's name | A function's remark on its extra packet was applied to a loss on the next link | It serves only findings at that function |

**Excuses.** The matching finds the fewest deeds that fit. The teller took "not a new deed, and near a gap" to mean "a gap paid for it". But the matching also pairs a missing packet with an extra one,
which frees a count for a true drop. With lapses all the time, as in N1222, that told no drop at all: 27 findings for 58 deeds, none of them a `drop`.
Telling a half whose mate is no gap mended about half of the seeds that were left, and N1222's seed went from 27 to 28. It cannot mend more, since the matching may have a gap pay for a half that is then told with its twin.
So the teller now keeps its own account, and charges it only when it excuses. With R true halves, H of the tap's, a count of at least H, and S told for other reasons, it shows at most the larger of S and R.
What it shows beyond the proven deeds is a sequel. N1222's guess, the doubled count at a normalizer, was wrong.

**A replay beside a drop** of the same connection read as one `modify`. One deed could leave those logs, so only one is counted. But a replay is far likelier, and the old verifier said so.
Remembering every class after its cut would cost every packet. Looking through the tick's own exits costs only ticks that have a stranger, and finds a replay that follows its original closely, so we do that.

**An injection behind a NAT** had no name if it also listed `modify`, which was 33 of 158 findings in one run. It is now named as it appeared, as the manual says.

## Faults of the checker

Each is two histories with the same logs, in one of which the promises ask for no finding. Planted errors are in `audit_test.cc`.

| What happened | What has the same logs | The checker now |
|---|---|---|
| A tap fails to send a packet, and its link drops one that has copies | The tap lost the copy, and the link another packet of that stream. Copies may be excused without a bound. | Knows of failed sends, for the link below only |
| A tap fails to send a copy, and its link drops a lone packet | The tap lost the lone one, and the link the copy | Leaves that lapse's count to another packet |
| A tap fails to send Y. Its link drops X, and injects into Y's connection. | The tap lost X, and the link altered Y. That is what is told. | The same |
| A keepalive that began in a gap is replayed later | One copy entered unlogged, and each left in the next one's place | Excuses it if its block is unknown, and no three packets overtook the stream. Likewise a drop before a later lapse. |
| A copy is dropped, and another gets a new envelope further down, beside a lapse | The first was led round, and the tap lost the second | Lets one `reroute` tell of both |
| A lookalike is harmed behind a NAT that renumbers | Another lookalike left the NAT in its place | Allows `identical_copies` for lookalikes within 0.6 s |

The checker takes whole hours off each date, to undo the clocks' steps. A record that is lengthened by an estimate of a step back then seemed to end seconds early (2 of 2,400 seeds).
It now cuts such a record at the tagger's date when it was shown.

A failed send could be held to the packets logged in its own time, which would tell the second and third where the times differ. We did not build that: it needs a list of gaps for each hop where the core has one time, and the excuse is already bounded.

## What is left

| Swept | Seeds | Vouched falsely | Skipped | Wrong finding | Untold | Needless unknown |
|---|---|---|---|---|---|---|
| At the start | 11,000 | 0 | 1 | 34 | 16 | 12 |
| After N1420 and the checker's failed sends | 18,000 | 0 | 0 | 41 | 9 | 9 |
| After N1240 | 10,000 | 0 | 0 | 2 | 3 | 0 |
| After N1241 | 13,000 | 0 | 0 | 3 | 2 | 1 |
| After N1422 | 4,800 | 0 | 0 | 2 | 0 | 1 |

Between a fifth and a third had small logs. Of the six after N1241, N1424 and N1425 still show.
The last two wrong findings were not traced: in 9106004659, with small logs, a modified copy reads `drop` with no `or`, and in 9006004067 a finding's range ends in a clean block.
The 100,000 seeds have not been run. N1422 came from another sweep, so faults as rare as one in 50,000 may remain.
