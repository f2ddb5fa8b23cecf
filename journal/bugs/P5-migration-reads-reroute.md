# P5: A guest's migration was a critical `reroute`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with a real QEMU migration.

**Cause.** QEMU announces a moved guest with RARP broadcasts. The switch floods them to the old port, which is an exit. Link talk had ARP, and not RARP.

**Rule.** RARP is link talk wherever ARP is, with the same limit on its size.

A guest's own announcements are ARP and neighbour advertisements, which were link talk already. A switch that delivers to both hosts during a migration is another matter: see [switched links](../switched-links.md).

**Test.** The RARP rows of `LinkTalk.IsOnlyWhatALinkCannotUseAgainstTheTenant`. The tester's script failed on ee3e5331 by their report, and passes now.
