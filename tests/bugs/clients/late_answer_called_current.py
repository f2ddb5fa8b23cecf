"""The way back from the gateway stalls for 7 s, as in a short cut that TCP rides out. Meanwhile a packet is altered.

The listings must show it or say BEHIND. Control: the stall is on the way to the gateway.
"""

# Fixed: N890

import socket
import time

from harness import API, CONTROL, MODIFY, get, main, packet, send, thread, wait_for

RELAY, STALL = 7990, 7


def pump(source, sink, stall):
    while data := source.recv(65536):
        time.sleep(stall)
        stall = 0
        sink.sendall(data)


def relay(door):
    while True:
        client, gateway = door.accept()[0], socket.create_connection(("127.0.0.1", API[0]))
        thread(pump, client, gateway, STALL * CONTROL)
        thread(pump, gateway, client, STALL * (not CONTROL))


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    thread(relay, socket.create_server(("127.0.0.1", RELAY)))
    time.sleep(3)
    thread(send, lambda n: packet(100, n, act=MODIFY * (n == 700)), 200, 15)
    time.sleep(3)
    commands = ["incidents --type tampering", "observe web --since 1h --verdict tampered"]
    readers = [cluster.spawn(token, *command.split(), ports=[RELAY]) for command in commands]
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 4, "the finding")
    saved, wrong = time.time(), []
    for command, reader in zip(commands, readers):
        out, err = reader.communicate(timeout=30)
        assert reader.returncode == 0, err
        if not out and "current" in err:
            wrong.append(f"`{command}` says {err.splitlines()[:2]}")
    return bool(wrong), f"{time.time() - saved:.1f} s after the tampering was readable: {wrong}"


main(body, gateways=1)
