"""N5250, N6001, Q10. A link is flooded with junk for 12 s, while the other link and the function each drop 100 packets.

Promise 4: "flooding a tap ... hides nothing".

The junk is merged frames of 60 different packets, from two senders, as fast as they can go or at `--rate N`. It enters
the last link. With --first it enters the first, and so passes every tap but the tagger.
With --control there is no junk. It fills three cores for up to a minute, so CI does not run it.
"""

import array
import socket
import sys
import time

from net import CONTROL, SERVER, SERVER_MAC, Cluster, Job, chain, findings, main, namespaces, network, sh, trickle, wire

FIRST = "--first" in sys.argv
RATE = float(sys.argv[sys.argv.index("--rate") + 1]) if "--rate" in sys.argv else float("inf")
SECONDS, SENDERS, SEGMENTS, UDP_SEGMENT = 12, 2, 60, 103


def junk(sender):
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 8)
    begin, sent = time.monotonic(), 0
    while (now := time.monotonic()) < begin + SECONDS and not CONTROL:
        if (early := begin + sent * SENDERS / RATE - now) > 0:
            time.sleep(early)
        first = sender << 40 | sent
        line.sendto(array.array("Q", range(first, first + SEGMENTS)).tobytes(), (SERVER, 9))
        sent += SEGMENTS
    return sent


def test():
    network()
    namespaces("rogue")
    wire("rogue", "rogue", "eth0", "link1" if FIRST else "link2")
    sh(f"ip address add 192.0.2.3/24 dev eth0; ip neighbour add {SERVER} lladdr {SERVER_MAC} dev eth0", "rogue")
    hook = "add table bridge deeds; add chain bridge deeds in { type filter hook prerouting priority filter; }"
    sh(f"nft '{hook}; add rule bridge deeds in iifname \"{'fw-out' if FIRST else 'in'}\" udp dport 666 drop'")
    sh(f"nft '{hook}; add rule bridge deeds in udp dport 667 drop'", "fw")
    # The server takes the junk whole and answers nothing.
    sink = "add table ip sink; add chain ip sink in { type filter hook prerouting priority raw; policy drop; }"
    sh(f"nft '{sink}'", "server")
    cluster = Cluster(chain())
    Job("client", trickle, SECONDS + 10, 500)
    time.sleep(2)
    floods = [Job("rogue", junk, sender) for sender in range(SENDERS)]
    time.sleep(1)
    deeds = [Job("client", trickle, 10, 10, port) for port in (666, 667)]
    done = {"drop at fw>exit" if FIRST else "drop at tagger>fw": deeds[0].result(), "drop at fw": deeds[1].result()}
    sent = sum(each.result() for each in floods)
    told = {}
    deadline = time.monotonic() + 40
    while any(told.get(what, 0) < packets for what, packets in done.items()) and time.monotonic() < deadline:
        told = findings(cluster.verdicts(wait=2))
    verdicts = cluster.verdicts(wait=6)
    told = findings(verdicts)
    told["sequels"] = sum(found.get("sequels", 0) for each in verdicts for found in each.get("findings", []))
    unlogged = {tap: counts["unlogged"] for tap, counts in cluster.counts().items() if "unlogged" in counts}
    is_wrong = any(told.get(what, 0) != packets for what, packets in done.items())
    spells = sh("grep -c 'only counted' verifier.log", check=False).strip()
    return is_wrong, f"{sent // SECONDS} junk a second; done {done}; told {told}; unlogged {unlogged}; {spells} spells"


main(test)
