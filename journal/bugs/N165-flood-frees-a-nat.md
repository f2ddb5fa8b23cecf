# N165: after a flood of connections, a NAT could redirect an idle one and keep its block clean

Status: fixed

**Found by.** A developer (a model), from reading. The manual stated it as a limit.

**How it showed.** In a unit test, 131,072 new connections pushed an older one out of the witness's table. Its next packet could then go anywhere.

**Cause.** A connection that the witness did not remember was taken for a new one.

**Fix.** A connection of two or more packets leaves two hashes when it is pushed out: of itself, and of its translation (`src/permit/pushed_out.h`).
If it goes on in that way it is clean, and otherwise that packet is of unknown contents. Past 2 million such connections, every translated packet that
may be of one is unknown. Doubting every unknown connection once the table had overflowed would have cost each busy NAT its clean blocks.

A connection of one packet leaves nothing, or DNS alone would fill the table. Its second packet is held to the first only for 65,536 connections.

**Test.** `Floods.OneOfConnectionsDoesNotFreeANatToRedirectAnother`. We did not run it on the real programs.

**Cost.** About 50 bytes for each such connection, for 25 s (110 s for TCP), and up to 100 MB for TCP and as much for the rest.
