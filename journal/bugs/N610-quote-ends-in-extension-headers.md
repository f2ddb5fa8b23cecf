# N610: an error whose quote ends inside IPv6 extension headers is accused

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A stock Linux firewall rejected IPv6 packets with 1,208 bytes of extension headers. Each error read `inject`, against promise B7.
Any sender can cause it.

**Cause.** The quote ends before the packet's ports, by which a witness looked for the dropped packet.

**Fix.** Such an error answers any packet between the same hosts whose extension headers begin with the quoted bytes, once. If that packet leaves, the answer moves on to another that begins so.
A packet that has been given up leaves a hash of Linux's quote for 90 s, which puts one late error in doubt.

**Test.** `tests/bugs/kernel/repeated_option_accuses_firewall.py --long-ipv6`, `Errors.AQuoteMayEndBeforeThePorts` and `SuchAQuoteMayBeOfAnyPacketThatBeginsSo`.

**Cost.** A hash for 90 s of each blocked packet with over 1,184 bytes of extension headers.
