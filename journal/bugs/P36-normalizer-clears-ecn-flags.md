# P36: A firewall with `normalize` that cleared TCP's ECN flags was accused of `modify`.

Status: fixed
Class: WRONG

**Found by.** A reviewer (a model) of ee3e5331.

**Cause.** `normalize` could clear one bit, "don't fragment", by a member of its own. All other flags were part of what no permission lets change.

**Rule.** A normalizer may clear what Snort 3's does (`norm.cc`, read), and set none of it: `permit/scrubbing.h`. That replaces the one member, and the zeroing of recorded routes.
A field must stay or become zero, so no new value carries data. An urgent pointer may also be cut back to the data's end, as Snort does.

**What we left out.** In a fragment no tap checks the transport checksum, so clearing a flag there could spoil the datagram unseen. It is still `modify`. Snort's raising of a low TTL was already allowed.

**Test.** `Scrubbing.*`: twelve fields, each cleared, set, cleared without the permission, and cleared after the witness gave up its copy.
