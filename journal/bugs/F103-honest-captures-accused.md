# F103: six kinds of honest capture are accused

Status: fixed

**Found by.** A review of release 9bb1a7a by a model, before this round; its figures are not our runs.

**How it showed.** As `inject`, `modify` or `drop`: ARP beyond a router with both directions captured; one flow seen on
a third device; a mirror that cuts before it wraps; lost frames that were merged; a pcapng's snap length lost by `tag`;
and an exit out of order without `--entry`.

**Cause.** In turn: only a lower TTL showed a router; a packet's depth was the least of its devices'; only ERSPAN could
cut; the closing loss count was in frames; `tag` wrote no snap length; and only a reconciled capture was sorted.

**Fix.** A TTL that differs either way shows a router, if it is the habit. A device's own habitual depth counts. A cut
is known by the frames' lengths (F99). The closing count grows with the most packets seen in one frame. `tag` writes the
length on the wire that the IP header gives. Without an entry, the first capture is sorted if its time falls 16 times;
however often it falls, its extra packets are not accused.

**Test.** In `Unalike`: `BothDirectionsCrossARouter`, `PacketsPassManyDevicesAndSomeOneMore`,
`AMirrorCutsBeforeItWraps`, `TheFramesThatACaptureMissedWereMerged`, `TheEntryWasCutAtALengthThatItDoesNotState`,
`WithoutAnEntryTheExitIsOutOfOrder`.

**Cost.** Without `--entry`, a backward clock step makes an injection on the first link unknown. Sixteen prompt replays
that all come by a device of their own pass as its habit.
