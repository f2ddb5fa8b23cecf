# N610: an error whose quote ends inside IPv6 extension headers is accused

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** A stock Linux firewall rejected IPv6 packets with 1,208 bytes of extension headers. Each error read `inject`, against promise B7.
Any sender can cause it.

**Cause.** Not traced. The quote ends before the packet's ports, by which a witness looks for the dropped packet.

**Fix.** None was tried: it was found too late.

**Test.** `tests/bugs/kernel/repeated_option_accuses_firewall.py --long-ipv6`.

**Cost.** None yet.
