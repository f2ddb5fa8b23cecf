"""An incident's notes make its syslog message longer than 8 KB, even once it is shortened.

Promise (push.md): "One over 8 KB loses its `findings`, and has `shortened`". RFC 5425, section 4.3.1, asks a receiver
to take only 8,192 octets.
Trigger: three notes of 950 bytes in Russian, and then a rise in severity. Control: one such note.
"""

# Open: N2382
# Shows: by timing

import asyncio
import time

from harness import CONTROL, DROP, get, main, packet, send, wait_for


def receiver(context, path):
    async def take(reader, writer):
        with open(path, "ab") as file:
            file.write(await reader.read())
        writer.close()

    async def listen():
        await (await asyncio.start_server(take, "127.0.0.1", 6514, ssl=context)).serve_forever()

    asyncio.run(listen())


def messages(path):
    rest = open(path, "rb").read()
    while rest:
        size, rest = rest.split(b" ", 1)
        yield rest[: int(size)]
        rest = rest[int(size):]


def body(cluster):
    token, log = cluster.tenant_with_traffic(), cluster.path("syslog")
    open(log, "w").close()
    cluster.background(receiver, cluster.tls(), log)
    cluster.push_to(token, "syslog+tls://127.0.0.1")
    send(lambda n: packet(1000, 1 << 41 | n), 1000, 6)  # So that one drop is a light loss.
    send(lambda n: packet(1000, 1 << 42, 1024, DROP), 1, 1)
    incident = wait_for(lambda: get(token, "/v1/incidents?type=drop")["incidents"], 15, "the incident")[0]
    assert incident["severity"] == "info"
    for n in range(1 if CONTROL else 3):
        cluster.must(token, "acknowledge", incident["id"], f"{n}" + "проверено " * 50)
    send(lambda n: packet(1000, 1 << 40 | n, 1024, DROP), 100, 1)
    marks = (b'"severity":"warning"', f'"id":"{incident["id"]}"'.encode())
    wait_for(lambda: any(all(mark in one for mark in marks) for one in messages(log)), 15, "the second push")
    time.sleep(1)
    longest = max(map(len, messages(log)))
    return longest > 8192, f"expected no message over 8,192 bytes; the longest had {longest}"


main(body)
