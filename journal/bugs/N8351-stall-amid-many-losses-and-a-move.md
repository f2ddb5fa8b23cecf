# N8351: after a move, an honest link's stalled packets read as changes or injections if it lost over 16,384 others

Status: open
Class: WRONG

**Found by.** The developer (a model) who fixed [N8085](N8085-move-after-outage-hides-injection.md), in the simulator. It is what is left of [V1102](V1102-stalled-link-reads-inject.md).

**How it showed.** A link loses 20,000 packets, queues 1,000, and loses about 49,000 more. The verifier restarts, and then the queue empties. 999 packets read `modify`.

**Cause.** A checkpoint's filter has only the oldest and the newest 8,192 lost names, and any 16,384 of a crowded hop's entries. It has none from before a new key, nor those that the live hop had already put into a large filter, past 300,000.

**Tried.** A filter of all names in the same 32 KiB mends this, and is N8085. A good filter of them all takes 2 bytes a name in each checkpoint, which is 1.8 MB for 30 s at 30,000 packets/s. That was not built.

**Test.** `Stall.Open_N8351_*`.
