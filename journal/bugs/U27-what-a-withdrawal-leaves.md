# U27: A disabled user stays signed in for up to 8 hours, one user cannot be signed out alone, a withdrawn key's own keys live on, and the export key cannot be rotated.

Status: open
Class: SECURITY

**Found by.** A model that listed what the documents and tests of 27175e74 admit.

**Why it stays.** [named-keys.md](../named-keys.md) has the design. The manual states [the first three](../../docs/reference/keys.md), with how to sign everybody out, and [the last](../../docs/security.md).

A model that reviewed 27175e74 classed it as a limit, from reading. A second read that the manual states it. It is a choice, and nobody has proved that no better answer exists.

**Reopened** by a review of 144d76e4 (by a model, from reading). It was filed as: limit. An expelled gateway can forge signed reports for ever (promise 10), a thief's own keys outlive the withdrawal of the stolen one, and a disabled user stays in for 8 hours. None has a proof.
Its plan, which is untried: Let the signing key be rotated, with the old key's dates in `signer`, end the keys that a withdrawn key has made, and make a sign-in last minutes, renewed through the identity provider.
