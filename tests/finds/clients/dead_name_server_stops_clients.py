"""While the first of two name servers is down, no command reaches a gateway by name, and nobody can sign in.

Promise (the brief): "A fault may cost time or coverage". The system's resolver answers after its usual 5 s.
Trigger: the first server in resolv.conf stops answering. Control: the second does.
"""

# Open: N2629
# Shows: by timing

import asyncio
import contextlib
import os
import socket
import struct
import subprocess
import time

from harness import API, CONTROL, Provider, lines_of, main, thread


def serve_names(address, silent):
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind((address, 53))
    while True:
        query, asker = line.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        record = struct.pack("!3HIH4B", 0xC00C, 1, 1, 3600, 4, 127, 0, 0, 1) * is_ipv4
        if address not in silent:
            line.sendto(query[:2] + struct.pack("!5H", 0x8180, 1, is_ipv4, 0, 0) + question + record, asker)


def body(cluster):
    token, silent, servers = cluster.tenant_with_traffic(), [], ["127.0.0.2", "127.0.0.3"]
    files = {"resolv.conf": "".join(f"nameserver {each}\n" for each in servers), "nsswitch.conf": "hosts: files dns\n"}
    provider = Provider(cluster)
    for name, text in files.items():
        with open(cluster.path(name), "w") as file:
            file.write(text)
        if os.path.exists(f"/etc/{name}"):
            subprocess.run(["mount", "--bind", file.name, f"/etc/{name}"], check=True)
    for address in servers:
        thread(serve_names, address, silent)
    provider.issuer = "https://hooks.test:9444"
    provider.set_for(token, "read:sub=ann")
    silent.append(servers[CONTROL])
    assert socket.getaddrinfo("hooks.test", 443)[0][4][0] == "127.0.0.1"
    gateways = ["--gateway", f"https://hooks.test:{API[0] + 2000}", "--ca", cluster.certificate()]
    thread(relay, cluster.tls())
    followed = lines_of(cluster.spawn(token, "observe", "web", "--follow", *gateways).stdout)
    code, _, said = cluster.cli(token, "incidents", *gateways)
    answers = [provider.sign_in("a", API[1]) for _ in range(3)]
    time.sleep(8)
    wrong = code != 0 or not followed or all(status != 200 for status, _ in answers)
    return wrong, (
        f"expected answers; `incidents` exited {code} ({said.splitlines()[0]}), a follower printed {len(followed)}"
        f" verdicts, and signing in gave {[status for status, _ in answers]} {answers[-1][1].get('error', '')}"
    )


def relay(context):
    """A balancer that ends TLS in front of the first gateway."""

    async def copy(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(65536):
                writer.write(data)

    async def join(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", API[0])
        await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))

    async def run():
        await (await asyncio.start_server(join, "127.0.0.1", API[0] + 2000, ssl=context)).serve_forever()

    asyncio.run(run())


main(body)
