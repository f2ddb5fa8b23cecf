# G38: ordinary equipment is accused, since no permission fits

Status: fixed

**Found by.** A tester (a model), from public reports: a cleared DF bit, a flushed NAT entry, SYNPROXY, bridges that join IPv6 fragments, a Network Service Header's index, and VXLAN on other ports.

**Fix.** [real-networks.md](../real-networks.md#ordinary-equipment) has the choice for each.

**Test.** `Equipment.*`, `Captured.LooksInsideAServiceHeaderAndVxlanOnAnyPort` and `tests/pilot/scenarios/equipment.sh`.
