"""A search whose answer was held on its way says "None", as of a time at which a tampered block had long been saved.

Promises: the brief, "Stale data is never shown as current"; api.md, "The other lists say when they were read."
Trigger: the network holds one answer for 4.4 s, while a pooled packet is altered. Control: it holds nothing.
"""

# Open: N2632
# Shows: by timing

import asyncio
import contextlib
import os
import re
import shutil
import sys
import threading
import time
from pathlib import Path

from harness import API, CONTROL, MODIFY, get, main, packet, send, thread, wait_for

if not shutil.which("chromedriver"):
    print("Skipped: this test needs Chromium.")
    sys.exit(77)
sys.path.append(str(Path(__file__).resolve().parents[2] / "cli"))

from browser import Browser  # noqa: E402

os.environ["TZ"] = "UTC"
asked = threading.Event()


async def join(reader, writer):
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", API[0])
    delays = []

    async def copy(source, sink):
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while data := await source.read(65536):
                if source is reader and b"&pool=true" in data and not asked.is_set():
                    delays.append(0 if CONTROL else 4.4)
                    asked.set()
                elif delays:
                    await asyncio.sleep(delays.pop())
                sink.write(data)

    await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))


async def relay():
    await (await asyncio.start_server(join, "127.0.0.1", 9602)).serve_forever()


def body(cluster):
    thread(asyncio.run, relay())
    token, page = cluster.tenant_with_traffic(), Browser()
    page.url = "http://127.0.0.1:9602"
    try:
        page.setUp()
        page.enter("token", token)
        page.visit("chain=web&find=198.18.0.7")
        assert asked.wait(20)
        time.sleep(0.1)
        send(lambda n: packet(1000, n, 5000, MODIFY, host=7), 1, 1)
        wait_for(lambda: get(token, "/v1/chains/web/verdicts?pool=true&verdict=tampered")["verdicts"], 15, "it")
        saved = time.time()
        time.sleep(8)
        [badge], [text] = page.texts("#freshness"), page.texts("[data-outcomes=pool]")
    finally:
        page.doCleanups()
    if not (claim := re.search(r"None in the last hour, as of (\d+):(\d+):(\d+)", text)):
        return False, f"it said: {text}"
    hour, minute, second = map(int, claim.groups())
    late = (hour * 3600 + minute * 60 + second - saved + 43200) % 86400 - 43200
    return late > 0.5, f"under '{badge}' it said '{claim[0]}', which is {late:+.1f} s from when the block was saved"


main(body)
