"""H811: `verify` refuses captures that were made alike, if a firewall rightly blocks a busy protocol that is not
IP.

captures.md: with `--may-drop`, "That function's drops ... are policy"; `verify` stops only if a quarter of one
capture's frames are "in IP-in-IP, under a tag that is not parsed, or at one segment of an IPv6 route". These are
none of those. Trigger: a third of the frames are PTP over Ethernet, and the firewall blocks them all. Control: it
lets one through. """

# Open: H811
from files import CONTROL, MACS, MS, background, hop, main, mixed, noise, paced, tag, verify


def check():
    clock_frames = [MACS + b"\x88\xf7" + noise(n, 50) for n in range(200)]
    blocked = set(clock_frames[1:] if CONTROL else clock_frames)
    before = hop(tag(mixed(background(4), paced(clock_frames, 20 * MS, MS))))
    after = hop(before, lambda n, packet: None if packet in blocked else packet)
    got = verify(hop(after), "--may-drop", "firewall", firewall=(before, after))
    return got.code != 0, f"expected exit 0 on honest traffic; got {got}"


main(check)
