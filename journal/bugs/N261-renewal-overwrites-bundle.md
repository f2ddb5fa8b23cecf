# N261: a running node's renewal overwrote the bundle that the operator had just copied, and the restart locked it out

Status: fixed

**Found by.** A developer (a model), while following the suspicion that `serves_as` does not check a certificate's issuer.

**How it showed.** Copy a bundle of a new authority, or one that raises `capacity_pps`, and restart a while later. If a renewal fell in between, the node came back with its old identity and was refused. With daily renewals, ten minutes between the copy and the restart catch about one node in 130.

**Cause.** A renewal wrote its file without looking at what was there.

**Fix.** It replaces only the certificate that is in use. Another of the same authority is taken into use and renewed, since the manual lets other nodes of a server run on when one is added, and they must not expire. Under a new authority the node renews nothing, and logs that it needs a restart: taking that one into use would cut it off from ledger nodes that still have the old one. The suspicion itself did not repeat: F109's mark covers the one way in which `init` leaves certificates of two authorities.

**Test.** `tests/bugs/operator/renewal_overwrites_bundle.py`, in both forms. Each failed before, and its control passed.

**Cost.** Two small reads for each renewal. A copy that lands in the millisecond between that look and the write is still lost.
