"""H832: in capture files, a function can kill or misdirect a tenant's own ERSPAN packet, and it reads clean.

captures.md, of "The same tunnel at both ends": "Its headers are covered too." And "a TTL that goes from over 8 to
under 2, or a checksum that goes from right to wrong, is `modify`." Trigger: all captures hold ERSPAN, and a
function with no permission changes one packet's outer TTL, IP checksum, IP id or session. Control: they hold
Ethernet in plain GRE. """

# Open: H832
import struct

from files import CONTROL, Packet, hop, main, noise, paced, tag, verify


def tunnelled(number, session=7):
    header = (
        struct.pack(">HHI", 0x2000, 0x6558, session)
        if CONTROL
        else struct.pack(">HHIHHI", 0x1000, 0x88BE, number, 0x1000, session, 0)
    )
    return Packet(
        47,
        ident=number + 1,
        data=header + bytes(Packet(src="10.1.0.1", dest="10.2.0.1", ident=number, data=noise(number, 40))),
    )


def check():
    before, victim = hop(tag(paced(tunnelled(n) for n in range(400)))), tunnelled(200)
    deeds = {
        "TTL 1": victim.but(ttl=1),
        "checksum": bytes(victim)[:24] + b"zz" + bytes(victim)[26:],
        "id": victim.but(ident=9),
        "session": tunnelled(200, 9),
    }
    words = {}
    for name, harmed in deeds.items():
        after = hop(before, lambda n, packet: harmed if n == 200 else packet)
        words[name] = verify(hop(after), bridge=(before, after)).word(200)
    return set(words.values()) != {"tampered"}, f"expected the packet's block to be tampered each time; got {words}"


main(check)
