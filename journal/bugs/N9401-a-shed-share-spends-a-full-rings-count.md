# N9401: A tap whose ring overflows as it begins to shed has the link above accused of drops

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in one run of `bench overload`. No release had it.

**Cause.** The link above a full ring parks its entries, and charges them to that lapse's count. It did so with those of a [shed share](../shedding-shares.md) too, which are in no such count. So as many watched packets were left over.

**Fix.** An entry of a share is not parked, and one whose share began later goes back into the hop.

**Test.** `AnyTapSheds.N9401_*`, which told of up to 631 drops before. The random stories had no full rings, and now have.
