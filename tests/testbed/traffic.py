"""Made-up packets, and sockets that lose none."""

import socket
import struct

SO_RCVBUFFORCE = 33


def fold(data):
    """The ones' complement sum of 16-bit words."""
    return int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF or 0xFFFF


def checksum(data):
    return (0xFFFF - fold(data)).to_bytes(2, "big")


def vxlan(vni):
    return struct.pack("!2I", 8 << 24, vni << 8)


def datagram(vni, payload, port=1024, host=1):
    """100 bytes of VXLAN around a UDP packet from 198.18.x.y:port to 198.19.0.1:53."""
    head = struct.pack("!BBHIBB", 0x45, 0, 78, 0, 64, 17)
    ends = struct.pack("!2BH4B", 198, 18, host, 198, 19, 0, 1)
    packet = head + checksum(head + ends) + ends + struct.pack("!4H", port, 53, 58, 0) + payload
    return (vxlan(vni) + bytes.fromhex("020000000001 020000000002 0800") + packet).ljust(100, b"\0")


def listen(address, mib=64, family=socket.AF_INET, kind=socket.SOCK_DGRAM):
    line = socket.socket(family, kind)
    line.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, mib << 20)
    line.bind(address)
    return line
