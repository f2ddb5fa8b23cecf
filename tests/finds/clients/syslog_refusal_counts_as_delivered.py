"""H723. A syslog receiver that refuses the TLS handshake is taken to have the incident, which is then never sent
again.

Promise (push.md): "Each incident arrives at least once", and "While a receiver fails, it is tried every 3 s, and
later incidents wait in the ledger." Trigger: the receiver, a plain asyncio TLS server, asks for a client
certificate for its first 20 s, and is then set right. Control: it is down for that time. """

# Open: H723
# Shows: by timing
import asyncio

import ssl
import time

from harness import CONTROL, DROP, MODIFY, get, harm, main, wait_for


def receiver(context, path):
    async def take(reader, writer):
        while data := await reader.read(65536):
            with open(path, "ab") as file:
                file.write(data)
        writer.close()

    async def listen():
        await (await asyncio.start_server(take, "127.0.0.1", 6514, ssl=context)).serve_forever()

    asyncio.run(listen())


def body(cluster):
    token, log, strict = cluster.tenant_with_traffic(), cluster.path("syslog"), cluster.tls()
    open(log, "w").close()
    strict.verify_mode = ssl.CERT_REQUIRED
    strict.load_verify_locations(cluster.certificate())
    first = cluster.background(time.sleep, 99) if CONTROL else cluster.background(receiver, strict, log)
    cluster.push_to(token, "syslog+tls://127.0.0.1")
    cursor = get(token, "/v1/incidents")["cursor"]
    harm(MODIFY)
    for n in range(4):
        time.sleep(4)
        cluster.add_chain("a", f"chain{n}", 2000 + n)
    time.sleep(4)
    assert not open(log).read()
    print(cluster.must(token, "push", "list"))
    first.kill()
    first.join()
    incidents = get(token, f"/v1/incidents?cursor={cursor}")["incidents"]
    cluster.background(receiver, cluster.tls(), log)
    harm(DROP)
    wait_for(lambda: '"type":"drop"' in open(log).read(), 20, "a push to the mended receiver")
    time.sleep(6)
    lost = [one["type"] for one in incidents if f'"id":"{one["id"]}"' not in open(log).read()]
    return lost, f"expected all {len(incidents)} incidents once the receiver was mended; {len(lost)} never came: {lost}"


main(body)
