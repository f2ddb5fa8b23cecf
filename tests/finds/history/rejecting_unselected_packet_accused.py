"""N2803. networks.md: packets that a chain does not select "pass every tap unchecked", and `reject` lets a function
answer a packet that it drops with an ICMP error.

The chain selects all but NTP. Its firewall rejects ten NTP packets. With `--control` the chain leaves out another port.
"""

# Open: N2803
import struct

from harness import CONTROL, Cluster, checksum, main, show, told, udp
from played import EXIT, FW_IN, FW_OUT, Played, port_of


def port_unreachable(frame):
    rest, ends = bytes(4) + frame[14:], frame[30:34] + frame[26:30]
    head = struct.pack("!2B3H2B", 0x45, 0, 24 + len(rest), 0, 0, 64, 1)
    return frame[:14] + head + checksum(head + ends) + ends + b"\3\3" + checksum(b"\3\3" + rest) + rest


def play(web, frame):
    web.take(frame, FW_IN)
    web.take(frame if port_of(frame) >= 30000 else port_unreachable(frame), FW_OUT, EXIT)


def job():
    select = f'select = ["not udp port {124 if CONTROL else 123}"]'
    web = Played(play, fw='may_drop = true\nallow = ["reject"]', chain=select)
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        # After the chain's first 33 s, in which such a function's extra packets are only doubted.
        start = web.run(39, [(32 + n / 5, udp(5000 + n, b"what time is it?", to=123)) for n in range(10)])
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return kinds, f"expected no finding for 10 honest rejections; got {dict(kinds)}"


main(job)
