# V110: A blocked unicast packet that was led round the firewall got no finding, if its address could be a subnet's broadcast.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** 0 of 20 deeds from 10.0.0.4 to 10.0.0.7 were told. Beside a multicast, a router could also drop such packets untold.

**Cause.** `Attribution::is_flooded` went by the packet's IP addresses and by the time of a lapse. No log said whether that very frame had a group's Ethernet address.

**Fix.** Only a frame that its sender's tap and the receiving tap have both marked as sent to a group is excused; see [the marks](../marking-frames.md).

**Cost.** On a chain of edition 5, such a packet is still doubted, and not told, if its sender's tap logged it during a lapse `elsewhere`. Any other is told there too ([N8071](N8071-edition-5-hides-deeds-beside-multicast.md)).

**Test.** `Marks.V110_*`, in simulated time. `tests/bugs/core/unicast_led_round_firewall_untold.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
