"""N8040: a tap that stands still for 3 s while a verifier replays a former path hides that path's whole backlog.

The verifier is down for 12 s, in whose first 7 s the last link drops some packets. The chain then gets a new path.
Once the verifier is back and has begun to fetch runs, the witness is paused for 3 s. It keeps its log, so every drop
must be told. The control changes no settings. With --no-pause it is the pause that is left out.
"""

import signal
import socket
import struct
import sys
import time

from net import CONTROL, SERVER, Cluster, Job, chain, fetch, findings, main, network, paced, sh, start_sink, tally


def send():
    """One packet in ten goes to the port that the link drops."""
    line = socket.socket(type=socket.SOCK_DGRAM)
    for serial in paced(4000, 7):
        line.sendto(struct.pack("!I", serial), (SERVER, 5000 if serial % 10 else 6000))
    return 2800


def has_fetched():
    text = fetch("", "/metrics", 7401, timeout=5)[1]
    return any(float(line.split()[-1]) for line in text.splitlines() if line[0] != "#" and "questions" in line)


def test():
    network()
    sh("nft 'table bridge t { chain c { type filter hook forward priority 0; iif fw-out udp dport 6000 drop; }; }'")
    cluster = Cluster(chain())
    cluster.nodes["verifier"].kill()
    start_sink()
    dropped = Job("client", send).result()
    time.sleep(5)  # A new path may excuse the drops of its last 3 s.
    if not CONTROL:
        with open("chain.toml", "w") as file:
            file.write(chain(more="link_talk = false"))
        cluster.run("chain", "apply", "chain.toml")
    cluster.start("verifier")
    deadline = time.monotonic() + 20
    while not has_fetched():
        assert time.monotonic() < deadline, "the verifier fetched nothing"
    if "--no-pause" not in sys.argv:
        cluster.nodes["witness"].send_signal(signal.SIGSTOP)
        time.sleep(3)
        cluster.nodes["witness"].send_signal(signal.SIGCONT)
    while not cluster.healthy():
        assert time.monotonic() < deadline + 30, "the chain stayed behind"
        time.sleep(0.3)
    verdicts = cluster.verdicts()
    told = findings(verdicts).get("drop at fw>exit", 0)
    return told < dropped, f"{told} of {dropped} drops were told; packets by verdict: {tally(verdicts)}"


main(test)
