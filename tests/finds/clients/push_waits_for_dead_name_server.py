"""While the first of two name servers is down, every batch waits 5 s for it, and a batch lasts one second.

Promise (push.md): "Each incident arrives at least once, within 5 s of being saved".
Trigger: the first name server in resolv.conf stops answering. Control: the second does.
"""

# Open: N2383
# Shows: by timing

import socket
import subprocess
import time

from harness import CONTROL, DROP, MODIFY, Webhook, answer_of, get, harm, main, thread, wait_for

SERVERS, down = ["127.0.0.53", "127.0.0.54"], set()


def name_server(address):
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind((address, 53))
    while True:
        query, asker = line.recvfrom(512)
        question = query[12:query.index(0, 12) + 5]
        record = bytes.fromhex("c00c 0001 0001 00000e10 0004 7f000001") if question[-3] == 1 else b""
        head = query[:2] + bytes([0x81, 0x80, 0, 1, 0, bool(record), 0, 0, 0, 0])
        if address not in down:
            line.sendto(head + question + record, asker)


def body(cluster):
    with open(cluster.path("resolv.conf"), "w") as file:
        file.writelines(f"nameserver {address}\n" for address in SERVERS)
    subprocess.run(["mount", "--bind", file.name, "/etc/resolv.conf"], check=True)  # In this mount namespace only.
    for address in SERVERS:
        thread(name_server, address)
    token, hook = cluster.tenant_with_traffic(), Webhook(cluster)
    hook.answer = lambda _: time.sleep(0.6) or answer_of()
    cluster.push_to(token, "https://hooks.test:9443/")
    time.sleep(3)
    harm(DROP)
    wait_for(lambda: hook.ids("drop"), 15, "a first push")
    down.add(SERVERS[CONTROL])
    for n in range(4):
        cluster.add_chain("a", f"chain{n}", 2000 + n)
    harm(MODIFY)
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 15, "the incident")
    saved = time.time()
    wait_for(lambda: hook.ids("tampering"), 50, "its push")
    took = time.time() - saved
    return took > 7, f"expected the tampering within 5 s of being saved; it took {took:.1f} s"


main(body)
