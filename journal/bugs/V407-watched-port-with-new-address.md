# V407: After a guest changes its address its port reads `watched`, but forgeries to it get no finding, and what it receives reads `drop`.

Status: open
Class: CLEAN

**Found by.** A model that tested the real programs of 0.7.0, and had written none of them. Its figures are not our runs.

**Cause.** `mac own` stands for the row's addresses, and an exit leaves out a frame for any other without a word.

**Rule.** A port whose guest can get frames unseen is not watched.

- The audit reads a veth's far end each time that it counts. If that has an address which the point leaves out, the port is `blind` from the last audit on, and the exit tells of that address as the tagger does below.
- A tap device shows nothing, but the tagger sees its guest's frames. One from an address that the row lacks makes the port `blind` for 30 s, with a `misaddressed` record. Packets for that address are then doubted, unless an exit logs frames for it, so a guest that takes a neighbour's address hides none of its drops.
  This does not fail `status`, since any tenant can cause it.

To follow the new address instead would let a guest take a neighbour's, and have the switch's floods read as deliveries.

A receiver that listens to an address and never shows it gets frames unseen. That is the [stated cost](../senders-addresses.md#costs) of leaving out frames for nobody, and is no change of address that a host can see.

**What is left.** On a routed link, in a count and in edition 5 the port reads `blind`, but what its guest receives at the new address still reads `drop`, as in 0.7.0. In edition 5 the history has no record of that time either.
We tried a lapse with no bound there, and it let one guest hide all its neighbours' drops ([N8062](N8062-one-guests-new-address-blinds-all.md)). `PortsTest.Open_V407_*` is expected to fail.

**Test.** `PortsTest.V407_*`, `SendingPortTest.V407_*`, `PortDoubts.V407_*`, and `tests/bugs/cloud/watched_port_with_new_address_is_not.py`.
The script has no mark, since it was not run 20 times under load.
