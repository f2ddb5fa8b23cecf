# N395: a NAT could stop translating a live UDP connection, and the blocks were clean

Status: fixed

**Found by.** A tester (a model).

**How it showed.** Half of a connection's datagrams left translated, and the rest as they came. Behind a destination NAT that is a silent drop.

**Cause.** Whatever left as it entered was allowed, since Linux's NAT passes invalid TCP segments so. That covered UDP too.

**Fix.** A datagram that leaves untranslated reads `modify`, if its connection was translated in the last 2 s. After a longer silence the NAT may have
forgotten it. TCP is [N396](N396-nat-stops-translating-tcp.md). That rule accused honest functions, and since
[N400](N400-restart-makes-idle-nat-accused.md) such a datagram has unknown contents.

**Test.** `Translations.APacketThatANatLeavesUntranslatedIsInDoubt`, and `tests/bugs/verdicts/nat_splits_connection.py`.

**Cost.** Taking a NAT's rules away under traffic leaves blocks `unverifiable`.
