"""H813: an exit capture taken from a router's sniffer stream (TZSP) reads as every packet dropped and as many
injected.

promises.md, promise 4: "Tampered is proven". captures.md has exit code 2 for "captures that cannot be compared",
and refuses IP-in-IP or an unknown tag at one end so. Trigger: each frame of the exit's capture is in TZSP. Control:
each is in VXLAN. """

# Open: H813
import struct

from files import CONTROL, Packet, background, hop, main, tag, verify


def check():
    header, port = (struct.pack(">II", 8 << 24, 5 << 8), 4789) if CONTROL else (bytes([1, 0, 0, 1, 1]), 37008)
    got = verify(
        hop(
            tag(background(4)),
            lambda n, packet: Packet(17, "203.0.113.8", "203.0.113.9", 50000, port, header + bytes(packet), n),
        )
    )
    return got.code not in (0, 2, 3), f"expected no finding, or a refusal that names the cause; got {got}"


main(check)
