# N7402: on machines with no idle core, the checker matched some blocks to no packets

Status: open
Class: TEST

**Found by.** A developer (a model), in the first [rehearsal of the whole fleet](../fleet-with-faults.md), where the lab shed 3.6 million packets and lost 6 million.

**How it showed.** On three of 16 machines, which had 0.1 of their 4 cores idle, 188 blocks fitted no packet by the lab's times. On one of them, 1,918 packets of one chain were in no block, and that chain had such blocks at that time.
None of the examples that were kept was vouched for. The two lighter rehearsals had neither objection, nor did six starved runs on one core.

In the full run one chain had the same, on a machine with 44% of its time stolen. Four blocks held 926 packets, of which 123 fitted, and the other 803 were those in no block. So that chain lost no verdict.

**Cause.** Not shown. The checker takes a tagger's time to be within 20 ms of the lab's own, which a starved CPU need not keep. Blocks and packets would then both be left over, as here.
[N1804](N1804-first-block-names-no-connection.md) may be the same.

**Test.** None is known to show it.
