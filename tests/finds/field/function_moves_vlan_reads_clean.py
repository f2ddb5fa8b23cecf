"""H804: a bridging function with no permission puts some of a connection's frames into another VLAN, and all is
clean.

Promise 3, "Clean is earned". witness-guide.md: "Each VLAN has its own connections", so such a frame has left its
connection and never reaches its receiver. (The same page lets any function "rewrite Ethernet headers", so this
needs a decision.) Trigger: the function gives 100 of 1250 frames of VLAN 30 the tag of VLAN 40. Control: it keeps
the tags. """

# Open: H804
# Shows: by timing
import collections
import struct

from files import CONTROL, MACS, MS, background
from harness import collect, forward, main, observe, send, start


def retag(frame):
    is_chosen = 500 <= int.from_bytes(frame[22:24], "big") < 600 and not CONTROL
    return frame[:14] + struct.pack(">H", 40) + frame[16:] if is_chosen else frame


def check():
    start("program")
    forward(retag)
    arrived = collect()
    send(background(5, 4 * MS, link=MACS + struct.pack(">HH", 0x8100, 30)))
    got = observe()
    vlans = collections.Counter(frame[15] for frame in arrived)
    assert vlans == ({30: 1250} if CONTROL else {30: 1150, 40: 100}), vlans
    unknown = sum(verdict["packets"] for verdict in got.verdicts if verdict.get("contents") == "unknown")
    shows = bool(got.findings) if CONTROL else not got.findings and unknown < 100
    return (
        shows,
        f"{vlans[40]} frames changed VLAN, and each needs a finding or a block of unknown contents; got {got.line}",
    )


main(check)
