# N1405: an alteration was counted twice, if the witness above had not tied that packet

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in one of 13,000 simulated seeds.

**Cause.** A packet that a witness cannot tie gets the connection that it seems to be of, so that a function's alteration reads as one. It kept that on the link below, where its missing half then did not fit its altered form.

**Fix.** It enters the next hop under its own connection.

**Test.** `Simulations.N1405_*`.
