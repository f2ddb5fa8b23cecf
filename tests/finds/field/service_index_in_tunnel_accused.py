"""H812: in capture files, a function that lowers the service index is accused if the Network Service Header is in a
tunnel.

networks.md: "Any function may set the index and the header's TTL." captures.md, of Network Service Headers: "No
finding, and a function may change them freely." Trigger: the header travels in Geneve, and in GRE. Control: it
travels on Ethernet. """

# Open: H812
import struct

from files import CONTROL, MACS, Packet, background, hop, main, tag, verify


def wrapped(carrier, index):
    def wrap(number, packet):
        service = struct.pack(">HBBI", 40 << 6 | 2, 2, 1, 1234 << 8 | index) + packet.ip()
        outer = Packet(src="203.0.113.21", dest="203.0.113.22", ident=number + 1)
        return {
            "Ethernet": MACS + b"\x89\x4f" + service,
            "Geneve": outer.but(dport=6081, data=struct.pack(">HHI", 0, 0x894F, 9 << 8) + service),
            "GRE": outer.but(proto=47, data=struct.pack(">HH", 0, 0x894F) + service),
        }[carrier]

    return wrap


def check():
    results = {}
    for carrier in ["Ethernet"] if CONTROL else ["Geneve", "GRE"]:
        inner = background(3)
        before = hop(tag(hop(inner, wrapped(carrier, 7))))
        after = hop(before, lambda n, _: wrapped(carrier, 6)(n, inner[n][1]))
        results[carrier] = verify(hop(after), service=(before, after))
    return any(got.code != 0 for got in results.values()), "expected exit 0; got " + "; ".join(
        f"{name}: {got}" for name, got in results.items()
    )


main(check)
