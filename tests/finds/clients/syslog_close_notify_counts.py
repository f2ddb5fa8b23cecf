"""A syslog receiver that turns a session away with close_notify, before a byte is sent, counts as served.

Promise (push.md): "Each incident arrives at least once", and "a message counts as delivered once the receiver has read
it and closed the connection". RFC 5425, section 4.4, has a receiver close by sending close_notify.
Trigger: at first the receiver, a plain asyncio TLS server, closes each session at once. Control: it is down instead.
"""

# Open: N2380
# Shows: by timing

import asyncio
import time

from harness import CONTROL, DROP, MODIFY, get, harm, main, wait_for


def receiver(context, path, refuses):
    async def take(reader, writer):
        while not refuses and (data := await reader.read(65536)):
            with open(path, "ab") as file:
                file.write(data)
        writer.close()

    async def listen():
        await (await asyncio.start_server(take, "127.0.0.1", 6514, ssl=context)).serve_forever()

    asyncio.run(listen())


def body(cluster):
    token, log = cluster.tenant_with_traffic(), cluster.path("syslog")
    open(log, "w").close()
    first = cluster.background(time.sleep, 99) if CONTROL else cluster.background(receiver, cluster.tls(), log, True)
    cluster.push_to(token, "syslog+tls://127.0.0.1")
    harm(MODIFY)
    incident = wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 15, "the incident")[0]
    time.sleep(8)
    said = cluster.must(token, "push", "list").splitlines()[1]
    first.kill()
    first.join()
    cluster.background(receiver, cluster.tls(), log, False)
    harm(DROP)
    wait_for(lambda: '"type":"drop"' in open(log).read(), 20, "a push to the mended receiver")
    time.sleep(3)
    came = open(log).read().count(f'"id":"{incident["id"]}"')
    return not came, f"expected the tampering once the receiver was mended; it came {came} times; the list said: {said}"


main(body)
