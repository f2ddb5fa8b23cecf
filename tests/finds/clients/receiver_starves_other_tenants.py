"""H717. One tenant's receiver keeps the gateway's one push thread busy, and another tenant's critical incident
comes late.

Promise (push.md): "Each incident arrives at least once, within 5 s of being saved", and "A tenant may have four";
(the brief, promise 9): tenants are apart. Trigger: tenant b's receiver answers with endless TLS 1.3 session
tickets, and b removes and adds its four destinations over and over, which leaves their connections open. Control:
the same, but the receiver is silent. """

# Open: H717
# Shows: by timing
import hmac

import socket
import struct
import subprocess
import time

from harness import CONTROL, MODIFY, Webhook, ask, get, harm, main, packet, send, thread, wait_for

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

# A NewSessionTicket (RFC 8446, section 4.6.1): lifetime, age, no nonce, a ticket of one byte, no extensions.
TICKET = b"\x04\0\0\x0e" + struct.pack("!IIBHBH", 3600, 1, 0, 1, 1, 0)


def expand(secret, label, size):
    return hmac.digest(secret, struct.pack("!HB", size, 6 + len(label)) + b"tls13 " + label + b"\0\1", "sha384")[:size]


def talk(cluster, raw):
    context, log = cluster.tls(), cluster.path(f"secrets{raw.getpeername()[1]}")
    context.num_tickets, context.keylog_filename = 0, log
    raw.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 65536)
    try:
        line = context.wrap_socket(raw.dup(), server_side=True)
        line.recv(65536)
        assert line.cipher()[0] == "TLS_AES_256_GCM_SHA384"
        secret = bytes.fromhex(next(row for row in open(log) if row.startswith("SERVER_TRAFFIC_SECRET_0")).split()[2])
        cipher, iv = AESGCM(expand(secret, b"key", 32)), int.from_bytes(expand(secret, b"iv", 12), "big")
        plain = TICKET * 900 + b"\x16"
        head = struct.pack("!BHH", 23, 0x303, len(plain) + 16)
        time.sleep(200 if CONTROL else 0)
        for number in range(1 << 30):
            raw.sendall(head + cipher.encrypt((iv ^ number).to_bytes(12, "big"), plain, head))
    except OSError:
        pass


def receiver(cluster):
    listener = socket.create_server(("127.0.0.1", 9500))
    while True:
        thread(talk, cluster, listener.accept()[0])


def count_held():
    return len(subprocess.check_output(["ss", "-tnH", "state", "established", "dport = :9500"]).splitlines())


def body(cluster):
    victim, other = cluster.tenant_with_traffic("a", 1000), cluster.tenant_with_traffic("b", 2000)
    cluster.certificate()
    cluster.background(receiver, cluster)
    cluster.background(
        send, lambda n: packet(2000, 1 << 40 | n, 1024, MODIFY), 5, 170
    )  # So b always has an incident to push.
    hook = Webhook(cluster)
    cluster.push_to(victim, hook.url, "pager", "--severity", "critical")
    destination = {"url": "https://127.0.0.1:9500/", "ca": open(cluster.certificate()).read()}
    for turn in range(80):
        for n in range(4):
            ask(other, "DELETE", f"/v1/destinations/d{n}")
            ask(other, "POST", "/v1/destinations", {"name": f"d{n}", **destination})
        time.sleep(1.3)
        if turn % 10 == 0:
            print(count_held())
    time.sleep(5)
    harm()
    wait_for(lambda: get(victim, "/v1/incidents?type=tampering")["incidents"], 15, "the incident")
    saved = time.time()
    while not hook.got and time.time() < saved + 25:
        time.sleep(0.1)
    delay = time.time() - saved
    held = count_held()
    print(cluster.must(victim, "push", "list"))
    return (
        delay > 6,
        (
            f"expected tenant a's incident within 5 s; it had {'' if hook.got else 'not '}come after {delay:.1f} s,"
            f" while b held {held} connections"
        ),
    )


main(body, gateways=1)
