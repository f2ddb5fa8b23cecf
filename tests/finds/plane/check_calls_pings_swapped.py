"""H406. `chain check` says that a rightly wired two-armed function has its directions swapped, if the trial traffic
is ping.

docs/trying-a-chain.md: `swapped_directions` means "Packets pass `leaves` before `enters`", and the check "exits 1
if it saw a problem".

Trigger: the chain watches both directions through a bridging function, with "a point for each port of a bridge"
(docs/witness-guide.md). The client pings the server, so each answer has its request's payload. Every block is
clean. With --control the traffic is UDP both ways. """

# Open: H406
# Needs: cores
# Shows: by timing
import socket
import time

from harness import CONTROL, Cluster, Job, SERVER, chain, findings, main, network, start, tally, trickle


def answer():
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind(("", 5000))
    while True:
        data, sender = line.recvfrom(2000)
        line.sendto(b"answer to " + data, sender)


def test():
    network()
    cluster = Cluster(
        chain(
            tagger=["in:rx", "out:rx"],
            enters=["fw-in:tx", "fw-out:tx"],
            leaves=["fw-in:rx", "fw-out:rx"],
            exit=["in:tx", "out:tx"],
        )
    )
    if CONTROL:
        Job("server", answer), time.sleep(0.3), Job("client", trickle, 20, 200)
    else:
        start(["ping", "-q", "-i", "0.005", "-w", "20", SERVER], "client")
    time.sleep(4)
    check = cluster.run("chain", "check", "web", check=False)
    print(check.stdout + check.stderr)
    verdicts = cluster.verdicts(wait=1)
    assert tally(verdicts).get("clean", 0) > 500 and not findings(verdicts), (tally(verdicts), findings(verdicts))
    return check.returncode != 0, (
        f"a right chain with verdicts {tally(verdicts)}: expected exit 0; got {check.returncode}: "
        + " ".join(check.stdout.split("\n\n", 1)[-1].split())
    )


main(test)
