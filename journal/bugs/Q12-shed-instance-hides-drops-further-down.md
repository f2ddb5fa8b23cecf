# Q12: while a witness with a standby sheds a busy chain, drops between healthy taps go untold

Status: fixed
Class: CLEAN

**Found by.** A reviewer (a model), by reading [N7050](N7050-shed-tap-fills-the-core.md)'s entry. A tester (a model) showed it on 144d76e4: 6 to 67 of 100 drops were told.

**Cause.** A link to several instances parks nothing, so its entries took all of the core's 400,000 places. Every other hop then had a gap.

**Fix.** A hop that holds few packets is never refused: together the hops have a quarter more that only they can use. That holds for any full hop, also a function or a dead link, which parking would not.

**Cost.** A core may hold a quarter more entries, or more with many instances.

**Test.** `ShedWitness.N7050_Q12_*`, whose second half used to ask that the drops go untold without parking. The tester's script, with 160,000 packets/s, told 100 of 100.
