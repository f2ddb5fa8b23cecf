"""N2701: `verify` refuses captures that were made alike, if a firewall rejects a busy protocol such as ESP.

Trigger: a third of the packets are ESP, and each gets an ICMP error. Control: they are dropped in silence.
"""

# Fixed: N2701
from files import CLIENT, CONTROL, MS, PUBLIC, Packet, background, hop, main, mixed, noise, paced, tag, verify


def firewall(number, packet):
    if packet.proto != 50:
        return packet
    return None if CONTROL else Packet(1, PUBLIC, CLIENT, 0x030D, 0, packet.ip(), ident=number)


def check():
    esp = [Packet(50, ident=n, data=noise(n, 80)) for n in range(200)]
    before = hop(tag(mixed(background(4), paced(esp, 20 * MS, 3 * MS))))
    after = hop(before, firewall)
    got = verify(hop(after), "--may-drop", "firewall", "--allow", "firewall=reject", firewall=(before, after))
    return got.code != 0, f"expected exit 0; got {got}"


main(check)
