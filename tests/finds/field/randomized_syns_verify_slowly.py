"""N2422: `verify` takes some twenty times the CPU for a burst of SYNs whose sequence numbers a firewall randomizes.

Trigger: it shifts the numbers of 12,000 SYNs, which come 50 us apart. Control: it changes only their IP ids.
Either is compared with a run in which it changes only the ids.
"""

# Open: N2422
import resource

from files import CONTROL, Packet, SYN, US, hop, main, noise, paced, tag, verify


def check():
    syn = Packet(6, dport=80, flags=SYN)
    syns = [syn.but(sport=1024 + n, seq=int.from_bytes(noise(n, 4), "big"), ident=n + 1) for n in range(12_000)]
    before = hop(tag(paced(syns, 50 * US)))

    def cost(shift):
        after = hop(before, lambda n, packet: packet.but(seq=packet.seq + shift * (n + 1), ident=n + 20_000))
        began = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
        got = verify(hop(after), "--allow", "box=normalize", box=(before, after))
        assert got.code in (0, 3), got
        return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - began

    usual, taken = cost(0), cost(0 if CONTROL else 77_777)
    return taken > 5 * usual + 1, f"expected about {usual:.1f} s of CPU; it took {taken:.1f} s"


main(check)
