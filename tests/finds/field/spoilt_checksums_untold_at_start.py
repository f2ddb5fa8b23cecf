"""H803: in a chain's first 33 s, a function that may drop turns good checksums bad and gets no finding.

verdicts.md: `modify` is "Also a good checksum turned bad". `late_or_injected` is only for "An extra packet that may
be an old one". Trigger: a program re-marks one TCP connection's packets and forgets their IP checksums, 5 s after
the chain began. Control: the same 40 s after it began. """

# Open: H803
# Shows: by timing
import os

from files import CONTROL, MS, Packet, background, checksum, mixed, noise, paced
from harness import collect, forward, main, observe, send, start


def remark(frame):
    return frame[:15] + b"\x28" + frame[16:] if frame[23] == 6 else frame


def check():
    start("program", os.environ.get("SET", 'may_drop = true\nallow = ["normalize"]'))
    forward(remark)
    if CONTROL:
        send(background(35, 20 * MS, sport=41001))
    arrived = collect()
    segments = [Packet(6, dport=443, seq=5000 + 200 * n, ack=9, ident=n + 1, data=noise(n, 200)) for n in range(200)]
    send(mixed(background(5, 4 * MS), paced(segments, 20 * MS, 500 * MS)))
    got = observe()
    spoilt = sum(checksum(frame[14:34]) != 0 for frame in arrived)
    assert spoilt == 200, spoilt
    return got.findings != {"modify at box": 200}, f"expected 200 modify at box; got {got.line}"


main(check)
