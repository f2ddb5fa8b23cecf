"""V706. Each incident arrives within 5 s of being saved (push.md), also at the provider's destination for all tenants.

10,000 nearly silent chains, as half of a cloud's are, each get a packet every 3 s. So each has a `coverage_lost`
incident of the severity `info`, which grows with every block. The provider's webhook takes only `critical`, and answers
at once. Then a function begins to alter every packet of 20 of those chains. The fault stands if a `tampering` incident
arrives over 10 s after a read of the feed has shown it.

Control: under the same load, only one packet of each of the 20 is altered, so that its incident does not grow.
"""

import socket
import struct
import time

from harness import CONTROL, fork, main, paced, wait, wait_for
from testbed.traffic import datagram, listen

CHAINS, HARMED, TENANTS = 10_000, 20, 40


def function(begun):
    line, harmed = listen(("127.0.0.1", 9000)), set()
    while True:
        data = line.recv(2000)
        if data[50] and begun.is_set() and not (CONTROL and data[:8] in harmed):
            harmed.add(data[:8])
            data = data[:-1] + b"!"
        line.sendto(data, ("127.0.0.1", 7201))


def send():
    out = socket.socket(type=socket.SOCK_DGRAM)
    for serial in paced(CHAINS / 3, 3600):
        number = serial % CHAINS
        harmed = number % (CHAINS // HARMED) == 0
        out.sendto(datagram(1000 + number, struct.pack("<BQ", harmed, serial)), ("127.0.0.1", 7100))


def scene(cluster):
    text = "".join(f'[[tenant]]\nname = "t{n}"\n' for n in range(TENANTS))
    for n in range(CHAINS):
        text += (f'[[chain]]\ntenant = "t{n * TENANTS // CHAINS}"\nname = "c{n}"\nvni = {1000 + n}\ntagger = '
                 '"tagger-1"\n')
        text += 'exit = "exit-1"\negress = "127.0.0.1:8000"\n'
        text += '[[chain.function]]\nname = "fw"\nwitness = "witness-1"\naddress = "127.0.0.1:9000"\n'
    cluster.apply(text)

    def read(query):
        return cluster.get("/v1/incidents?" + query, cluster.operator)

    wait_for(lambda: not read("last=0")["freshness"]["behind"], 60, "the chains")
    begun, sink = fork.Event(), listen(("127.0.0.1", 8000), 1)  # noqa: F841
    for job, *arguments in ((function, begun), (send,)):
        cluster.others.append(fork.Process(target=job, args=arguments, daemon=True))
        cluster.others[-1].start()
    time.sleep(10)
    pushed = cluster.webhook("--all-tenants", "--severity", "critical", token=cluster.operator)
    time.sleep(5)
    begun.set()
    saved, arrived, behind = {}, {}, []

    def look():
        for n in range(0, CHAINS, CHAINS // HARMED):
            if f"c{n}" not in saved:
                page = read(f"chain=c{n}&type=tampering")
                behind.append(page["freshness"]["behind"])
                saved.update({each["chain"]: time.time() for each in page["incidents"]})
        for each in list(pushed):
            arrived.setdefault(each["chain"], time.time())
        return len(arrived) == len(saved) == HARMED

    wait(look, 70)
    assert len(saved) == HARMED, saved
    delays = sorted(round(max(arrived.get(name, time.time()) - at, 0), 1) for name, at in saved.items())
    state = cluster.get("/v1/operator/destinations", cluster.operator)["destinations"][0].get("error") or "ok"
    return delays[-1] > 10, (
        f"among {CHAINS} chains, {HARMED} critical incidents were pushed after {delays} s, and "
        f"{HARMED - len(arrived)} of "
        f"them not yet; {sum(behind)} of {len(behind)} reads were behind; `push list` says {state}"
    )


main(scene)
