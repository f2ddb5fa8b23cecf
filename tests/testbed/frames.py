"""Whole Ethernet frames, with right checksums."""

import socket
import struct

from .traffic import checksum

A, B = bytes([192, 0, 2, 1]), bytes([198, 51, 100, 2])
MACS = bytes.fromhex("020000000002 020000000001")  # To, and from.
FIN, SYN, RST, PSH, ACK = 1, 2, 4, 8, 16
DONT_FRAGMENT = 0x4000


def ip(proto, body, src=A, dst=B, ident=0, ttl=64, tos=0, fragment=0, macs=MACS):
    """Addresses of 16 bytes make it IPv6."""
    if len(src) == 16:
        return macs + b"\x86\xdd" + struct.pack("!IH2B", 6 << 28 | tos << 20, len(body), proto, ttl) + src + dst + body
    head = struct.pack("!2B3H2B", 0x45, tos, 20 + len(body), ident & 0xFFFF, fragment, ttl, proto)
    return macs + b"\x08\0" + head + checksum(head + src + dst) + src + dst + body


def pseudo(proto, size, src=A, dst=B):
    return src + dst + struct.pack("!2H", proto, size)


def udp(port, data, to=53, src=A, dst=B, **header):
    head = struct.pack("!3H", port, to, 8 + len(data))
    field = checksum(pseudo(17, 8 + len(data), src, dst) + head + data).replace(b"\0\0", b"\xff\xff")
    return ip(17, head + field + data, src, dst, **header)


def tcp(port, seq, ack, data=b"", flags=ACK, to=80, src=A, dst=B, options=b"", window=512, **header):
    head = struct.pack("!2H2I2BH", port, to, seq % 2**32, ack % 2**32, 5 + len(options) // 4 << 4, flags, window)
    rest = b"\0\0" + options + data
    return ip(6, head + checksum(pseudo(6, 18 + len(rest), src, dst) + head + rest) + rest, src, dst, **header)


def with_header(frame, ttl=None, tos=None):
    """The IPv4 frame with another TTL or DSCP, and a right header checksum."""
    head = bytearray(frame[14:34])
    head[8], head[1], head[10:12] = head[8] if ttl is None else ttl, head[1] if tos is None else tos, b"\0\0"
    head[10:12] = checksum(bytes(head))
    return frame[:14] + bytes(head) + frame[34:]


def port_of(frame):
    return int.from_bytes(frame[34:36], "big")


def towards_points(source):
    """For a frame to a veth device of the address 02:00:00:00:00:01, as arguments of `udp`."""
    ends = dict(src=socket.inet_aton(source), dst=socket.inet_aton("198.19.0.1"))
    return dict(ends, fragment=DONT_FRAGMENT, macs=MACS[6:] + MACS[:6])
