# P7: A tenant's own wrong Ethernet address accused an honest link.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with a stale neighbour entry in a guest.

**Cause.** Only the tap at a link's end asked whether a frame was addressed rightly, and it blamed the link.

**Rule.** Both ends of every link leave out a frame for one host that no point of the chain has. The tagger counts it in a `misaddressed` stray, which excuses and doubts nothing else.
So it does not matter whether the switch delivers, drops or floods the frame. A link that spoils an address has dropped the frame, and one that mends it has injected one.

The trial patch did this on the first link alone, and made every block of that moment `tap_blind`. [The decision](../senders-addresses.md) has the rest. What is left is [N4250](N4250-frame-for-another-stage.md).

**Test.** `Addresses.P7_*`: 20,000 such frames beside 2,000 others leave all 2,000 sound, and hide no drop.
