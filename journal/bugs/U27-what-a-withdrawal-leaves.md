# U27: A disabled user stays signed in for up to 8 hours, one user cannot be signed out alone, a withdrawn key's own keys live on, and the export key cannot be rotated.

Status: limit
Class: SECURITY

**Found by.** A model that listed what the documents and tests of 27175e74 admit.

**Why it stays.** [named-keys.md](../named-keys.md) has the design. The manual states [the first three](../../docs/reference/keys.md), with how to sign everybody out, and [the last](../../docs/security.md).

A model that reviewed 27175e74 classed it as a limit, from reading. A second read that the manual states it. It is a choice, and nobody has proved that no better answer exists.
