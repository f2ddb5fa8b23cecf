# F49: Packets that a function makes identical are not treated as copies, so a dropped one's block is clean

Status: fixed

**Found by.** A tester (a model).

**How it showed.** Two keepalives differed in their IP ids, which `normalize` set to 0. A link held the first and dropped the second.

**Cause.** Groups of copies went by the digest at the tagger.

**Fix.** `CopyNames` links the digest with which a packet left a function to the one with which it entered. Two that leave alike get one
name, and all grouping goes by names. Naming a packet by its last form needs fewer entries, but the name then changes when a first copy is
blocked before the function and a second passes.

**Test.** `Vouching.PacketsThatAFunctionMakesIdenticalAreCopies`, which fails on the old code.

**Cost.** On a chain with permissions, a hash entry of about 32 bytes for each packet and changing function, kept for 3 to 6 s and counted
in the chain's memory. Its CPU was not measured.
