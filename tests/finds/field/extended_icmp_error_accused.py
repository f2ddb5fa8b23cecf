"""H814: a Linux router with `reject` is accused for each traceroute answer that names its interface (RFC 4884 and
5837).

witness-guide.md: `reject` may "Answer a packet that it drops with one ICMP error ... Traceroute's answers are of
this kind." Trigger: the router has net.ipv4.icmp_errors_extension_mask = 1, in its own namespace. Control: it has
0. """

# Open: H814
# Shows: by timing
from files import CONTROL, MS, Packet, SECOND, background, mixed, paced
from harness import collect, main, observe, send, shell, start


def check():
    start("router", 'may_drop = true\nallow = ["reject"]')
    shell(f"sysctl -qw net.ipv4.icmp_ratelimit=0 net.ipv4.icmp_errors_extension_mask={int(not CONTROL)}", True)
    arrived = collect()
    probes = [
        Packet(sport=50000 + n, dport=33434 + n, ttl=1, ident=900 + n, data=bytes(range(64, 96))) for n in range(10)
    ]
    # For 33 s a function that may drop is excused its extra packets.
    send(mixed(background(37, 10 * MS), paced(probes, 200 * MS, 33 * SECOND)))
    got = observe()
    errors = sum(frame[23] == 1 and frame[34] == 11 for frame in arrived)
    assert errors == 10, errors
    return (
        bool(got.findings) or sum(got.packets.values()) < 3710,
        f"expected verdicts and no finding for 10 honest answers; got {got.line}",
    )


main(check)
