"""H1002. docs/install.md: "ChainWitness runs on Debian 12"; docs/kernel-tagger.md: where the tagger holds nothing,
"`chainwitness status` and its log say why"; README.md: a chain needs about 25 packets/s to carry a MAC. Trigger:
the tagger's new bridge, cwhub0, is given an Ethernet address, as Debian's systemd-udevd does to every new bridge
(MACAddressPolicy=persistent). No udev serves this namespace, so the script does it. The tagger is at a tx point.
Control: the address is left alone."""

# Open: H1002
# Needs: cores
# Shows: by timing
import collections
import socket
import subprocess
import sys
import threading
import time

from harness import CONTROL, kernel_chain, main, run, send, sh, up, verdicts, wait

COUNT = 6000


def scene():
    up()
    kernel_chain(tagger_at="in:rx" if "--rx" in sys.argv else "src:tx")

    def hubs():
        return [name for _, name in socket.if_nameindex() if name.startswith("cwhub")]

    for hub in [] if CONTROL else wait(hubs, 5):
        sh(f"ip link set dev {hub} address 7a:1c:22:90:4e:05")
    time.sleep(5)
    sink, serials = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x800)), []
    sink.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
    sink.bind(("dst", 0x800))

    def receive():
        while True:
            serials.append(int.from_bytes(sink.recv(2048)[42:50], "little"))

    threading.Thread(target=receive, daemon=True).start()
    send(COUNT)
    status = run("status").stdout
    subprocess.run(["ip", "-br", "link"])
    time.sleep(4)
    packets = collections.Counter()
    for verdict in verdicts():
        packets[verdict.get("reason") or verdict["verdict"]] += verdict["packets"]
    assert sum(packets.values()) >= COUNT, packets
    late = sum(a > b for a, b in zip(serials, serials[1:]))
    return (
        packets["clean"] < COUNT / 2,
        (
            f"expected most of {COUNT} untouched packets to be clean; came {dict(+packets)}; {len(serials)} arrived,"
            f" {late} out of order; status is {status.splitlines()[2]!r}, and says 'not holding':"
            f" {'not holding' in status}"
        ),
    )


main(scene)
