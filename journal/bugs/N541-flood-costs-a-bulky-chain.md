# N541: a flood at a kernel witness with permissions can cost another tenant's bulky chain its contents

Status: fixed

**Found by.** A reviewer (a model), with `tests/live_check --attach vxlan --faults flood_tap --nat --load 0.5 --seconds 80 --seed 2`, on four shared cores.

**How it showed.** Chains of 450 packets/s of 7.4 KB each read `tap_overflow` at the firewall for up to 4 s, while another tenant flooded its witness. In one run 59 of their deeds got no
finding. Chains of small packets lost nothing. It showed in both runs in which that witness was flooded, and not in the one without `--nat`. Nothing read clean falsely.

**Cause.** A flood may take half of the ring, and each other chain half of what is left. A witness with permissions needs ten times the CPU a packet, so it takes seconds to work
through the flood's half. A bulky chain's share fills meanwhile.

**Fix.** When a chain is within an eighth of the ring of running out of room, the process only counts the waiting records of chains that have run out already, until the ring is nearly empty or the need has passed.
They become a lapse with their exact number, as if the program had refused them. A chain that has lost nothing is never shed. Choosing the chain with the most packets or bytes would let a flood of the other kind
push an innocent chain out.

A developer (a model) first took [N641](N641-share-of-ring-never-renewed.md) for the whole cause. With that alone one run of the command above had no such violation, and the next had 79.
With every flood aimed at the firewall at 400,000 packets/s, a run of 60 s then had 410, and none with this fix. What is left is [N642](N642-unread-flood-costs-a-bulky-chain.md).

**Test.** `WatcherTest.AFloodsBacklogIsShedOnlyForAChainThatNeedsTheRoom`.

**Cost.** A flooded chain may lose records that the ring had kept. While the ring is over half full, each batch looks at every slot's counts.
