"""H415. `chain check` says "no mistake was seen" of an inline chain through which no packet gets, because its VNI
is mistyped.

docs/trying-a-chain.md: "It works on any chain", and it gives `no_traffic` if "Nothing passed one side of a stage."

Trigger: the chain's taps are inline, and its `vni` is 100. The sender uses 101, so the tagger discards every
packet. With --control the sender uses 100, all packets arrive, and the check must pass. """

# Open: H415
# Needs: cores
# Shows: by timing
import socket
import struct
import time

from harness import CONTROL, Cluster, Job, main, paced, sink, udp_frame


def traffic():
    line = socket.socket(type=socket.SOCK_DGRAM)
    for serial in paced(10, 300):
        line.sendto(
            struct.pack("!II", 8 << 24, (100 if CONTROL else 101) << 8) + udp_frame(serial), ("127.0.0.1", 7100)
        )


def test():
    cluster = Cluster("", wait=False)
    cluster.run(
        "chain",
        "add",
        "web",
        "--wait",
        "--tenant",
        "acme",
        "--vni",
        100,
        "--tagger",
        "tagger",
        "--exit",
        "exit",
        "--egress",
        "127.0.0.1:5000",
    )
    receiver, _ = Job(None, sink), time.sleep(0.3)
    Job(None, traffic)
    time.sleep(4)
    check = cluster.run("chain", "check", "web", check=False)
    got, ignored = len(receiver.result()), cluster.metric("tagger", "tap_ignored_total")
    assert got == 3000 if CONTROL else got == 0 and ignored > 1000, (got, ignored)
    expected = 0 if CONTROL else 1
    return (
        check.returncode != expected,
        (
            f"{got} packets got through: expected exit {expected}; got {check.returncode}:"
            f" {' '.join(check.stdout.split())!r}"
        ),
    )


main(test)
