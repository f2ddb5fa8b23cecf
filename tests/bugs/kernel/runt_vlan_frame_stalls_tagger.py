"""A frame that ends in its VLAN tag is lost if a kernel tagger holds it, and stalls the packets behind it."""
# Fixed: N350

import socket
import time

import net


def runts(seconds):
    line = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    line.bind(("plug", 0))
    frame = bytes.fromhex((net.SERVER_MAC + net.CLIENT_MAC).replace(":", "") + "8100" + "000588b5")
    for _ in range(seconds * 200):
        line.send(frame + bytes(2 if net.CONTROL else 0))
        time.sleep(0.005)


def test():
    net.network()
    net.sh(
        "ip link set dev in nomaster; ip link add name host up type bridge mcast_snooping 0; ip link set dev in master"
        " host; ip link add name plug up master host type veth peer name cable; ip link set dev cable master link1 up"
    )
    cluster = net.Cluster(net.chain(tagger="plug:tx"))
    sink = net.start_sink()
    jobs = [net.Job("client", net.trickle, 4), net.Job(None, runts, 4)]
    sent, _ = [job.result() for job in jobs]
    got = len(sink.result())
    counts = cluster.counts()["tagger"]
    assert counts.get("held"), "nothing was held"
    return bool(counts.get("lost")) or got != sent, f"delivered {got} of {sent}, {counts}"


net.main(test)
