# N403: a NAT could still stop translating, and the blocks were clean

Status: fixed

**Found by.** A tester (a model).

**How it showed.** Packets left untranslated after 2.2 s of silence, as answers to translated queries, as pings and as UDP-Lite. No block had a
finding or unknown contents.

**Cause.** The fix of [N395](N395-nat-stops-translating-udp.md) looked only at UDP, in its own direction, for 2 s.

**Fix.** The rule of [N400](N400-restart-makes-idle-nat-accused.md) holds for every protocol and both directions, for as long as the translation is
remembered. Segments without data are [N396](N396-nat-stops-translating-tcp.md).

**Test.** `tests/bugs/verdicts/nat_still_stops_translating.py`, `Translations.APacketThatANatLeavesUntranslatedIsInDoubt` and
`Translations.SoIsOneThatWasGivenUp`.

**Cost.** Taking a NAT's rules away under traffic leaves blocks `unverifiable` for 25 s (110 s for TCP).
