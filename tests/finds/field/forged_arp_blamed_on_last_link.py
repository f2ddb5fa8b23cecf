"""H815: in capture files, forged ARP is always put down to the last link, though earlier captures show who made it.

promises.md, promise 4: a deed's true kind and hop are stated, or in the finding's `or` list.
Trigger: the function sends three ARP answers of its own, which reach the exit. Control: it sends three UDP datagrams.
"""

# Open: H815
from files import CONTROL, MACS, MS, Packet, SECOND, SERVER, background, hop, main, mixed, paced, raw, tag, verify


def check():
    own = bytes.fromhex("02005e1000aa")
    forged = [
        (
            Packet(sport=9, ident=n, data=b"forged")
            if CONTROL
            else MACS[:6]
            + own
            + bytes.fromhex("0806 0001 0800 0604 0002")
            + own
            + raw(f"192.0.2.{n}")
            + MACS[:6]
            + raw(SERVER)
        )
        for n in (1, 2, 3)
    ]
    before = hop(tag(background(5)))
    after = mixed(hop(before), paced(forged, SECOND, 1003 * MS))
    got = verify(hop(after), bridge=(before, after))
    return (
        not got.findings or any("inject at bridge" not in each for each in got.readings()),
        f"expected 3 inject at bridge; got {got}",
    )


main(check)
