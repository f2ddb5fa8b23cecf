# N541: a flood at a kernel witness with permissions can cost another tenant's bulky chain its contents

Status: open

**Found by.** A reviewer (a model), with `tests/live_check --attach vxlan --faults flood_tap --nat --load 0.5 --seconds 80 --seed 2`, on four shared cores.

**How it showed.** Chains of 450 packets/s of 7.4 KB each read `tap_overflow` at the firewall for up to 4 s, while another tenant flooded its witness. In one run 59 of their deeds got no
finding. Chains of small packets lost nothing. It showed in both runs in which that witness was flooded, and not in the one without `--nat`. Nothing read clean falsely.

**Cause.** A flood may take half of the ring, and each other chain half of what is left. A witness with permissions needs ten times the CPU a packet, so it probably takes seconds to work
through the flood's half. A bulky chain's share fills meanwhile. Only the shares were confirmed, by the test.

**Fix.** None was tried. The process would have to skip a flood's records when it falls behind, as an inline tap sheds them.

**Test.** `WatcherTest.Open_N541_AFloodCostsABulkyChainNoRecords`. It reads nothing during the flood, so a fix in the process alone will need it rewritten.

**Cost.** None.
