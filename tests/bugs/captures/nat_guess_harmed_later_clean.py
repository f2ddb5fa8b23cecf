#!/usr/bin/env python3
"""An honest NAT has two queues. Like datagrams (IP id 0) of A and, 0.2 ms later, of B leave it in the other order.

Each is its connection's only packet. Then B's is harmed, so B's block may not be vouched for.
By default a firewall that may drop comes next, and lets all pass. The link after it drops B's datagram.
--modify: that link alters it. --ttl: there is no firewall, and the link after the NAT sets its TTL to 1.
--hold: that link holds it for 1 s. --copy: it sends it twice. --strict, a control: the firewall may not drop.
--inside: the firewall does the harm. --twice: it is a second NAT.
--blocked: it blocks B's, and both must be vouched for.
Control: the two keep their order.
"""
# Fixed: N951
# Fixed: N951 --modify
# Fixed: N951 --ttl
# Fixed: N951 --hold
# Fixed: N951 --copy
# Fixed: N951 --modify --inside
# Fixed: N951 --twice
# Fixed: N951 --blocked
import random
import sys
from files import CONTROL, MS, SECOND, START, TAG_OPTIONS, US, main, read_pcap, run, text, udp, verify, write_pcap

A, B, C, PUBLIC = (bytes([192, 0, 2, 11]), bytes([192, 0, 2, 12]), bytes([192, 0, 2, 13]), bytes([203, 0, 113, 1]))
DEED = next((deed for deed in ("modify", "ttl", "hold", "copy") if f"--{deed}" in sys.argv), "drop")
BLOCKED = "--blocked" in sys.argv


def translated(frame):
    ident, port = (int.from_bytes(frame[at:at + 2], "big") for at in (18, 34))
    return udp(ident, frame[42:], (port, 5060), src=bytes([203, 0, 113, 2]))


def check():
    chance = random.Random(1)
    sent = [(n * 5 * MS + chance.randrange(4 * MS), n + 1, text(n), C, 40000, 2000) for n in range(2400)]
    pair = [(2 * SECOND, 0, b"keepalive", A, 5060, 1024), (2 * SECOND + 200 * US, 0, b"keepalive", B, 5062, 1025)]
    sent = sorted(sent + pair)
    first, victim = map(sent.index, pair)
    write_pcap("in", [(START + t, udp(i, data, (port, 5060), src=host)) for t, i, data, host, port, _ in sent])
    assert run("tag", "in", *TAG_OPTIONS, "--flows", "connection").code == 0
    tagged = list(read_pcap("tagged"))
    write_pcap("inside", [(t + 50 * US, frame) for t, frame in tagged])
    left = [(t + 100 * US, udp(i, data, (port, 5060), src=PUBLIC))
            for (t, _), (_, i, data, _, _, port) in zip(tagged, sent)]
    at, frame = left[victim]
    if not CONTROL:
        left[first] = at + 20 * US, left[first][1]
    harmed = {"drop": [], "modify": [(at, frame[:-1] + b"!")], "hold": [(at + SECOND, frame)],
              "ttl": [(at, udp(0, b"keepalive", (1025, 5060), src=PUBLIC, ttl=1))],
              "copy": [(at, frame), (at + MS, frame)]}[DEED]
    write_pcap("out", sorted(left))
    write_pcap("exit", sorted(left[:victim] + harmed + left[victim + 1:]))
    options = ["--function=nat=inside,out", "--allow=nat=nat"]
    if DEED in ("drop", "modify"):
        write_pcap("fw_in", sorted(left))
        write_pcap("fw_out", read_pcap("exit") if "--inside" in sys.argv or BLOCKED else sorted(left))
        if "--twice" in sys.argv:
            for name in "fw_out", "exit":
                write_pcap(name, [(t, translated(frame)) for t, frame in read_pcap(name)])
            options.append("--allow=fw=nat")
        options += ["--function=fw=fw_in,fw_out"] + ["--may-drop=fw"] * ("--strict" not in sys.argv)
    done = verify(*options)
    assert done.code in (0, 1, 3), done.err
    hurt, untouched = done.of_packet(victim), done.of_packet(first)
    vouched = {hurt, untouched} <= {"clean", "intact"} and not done.findings
    return (not vouched if BLOCKED else hurt in ("clean", "intact"),
            f"the harmed packet's block is {hurt}, the untouched one's {untouched}: {done}")


main(check)
