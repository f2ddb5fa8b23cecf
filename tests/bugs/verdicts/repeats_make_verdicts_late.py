"""An untouched chain of 60,000 packets/s sends one packet in 1,500 twice. Its taps are 30 ms from the verifier.

Verdicts must not fall behind. With --control no packet is repeated. CI does not run this, because the script needs
cores to itself to keep the rate.
"""

import asyncio
import json
import multiprocessing
import random
import socket
import statistics
import struct
import subprocess
import tempfile
import threading
import time
from datetime import datetime
from pathlib import Path

import rig
from rig import CONTROL, main, need, udp

RATE, SECONDS, ROUND_TRIP, WITNESSES = 60_000, 15, 0.03, (7200, 7203, 7206)
FAR = 'host = "127.0.0.2"\nlisten = "127.0.0.1"\n'
SETTINGS = (
    "replicas = 1\n"
    + "".join(f'[[node]]\nrole = "{role}"\n' for role in ("ledger", "gateway", "verifier"))
    + "".join(f'[[node]]\nrole = "{role}"\n{FAR}' for role in ("tagger", "exit"))
    + f'[[node]]\nrole = "witness"\ncount = 3\n{FAR}[[tenant]]\nname = "t"\n'
    + '[[chain]]\ntenant = "t"\nname = "web"\nvni = 100\ntagger = "tagger"\nexit = "exit"\n'
    + 'exit_via = "127.0.0.1:7300"\negress = "127.0.0.1:9200"\n'
    + "".join(
        f'[[chain.function]]\nname = "f{n}"\nwitness = "witness-{n}"\n'
        f'via = "127.0.0.1:{port}"\naddress = "127.0.0.1:{port + 1}"\n'
        for n, port in enumerate(WITNESSES, 1)
    )
)


async def delay_calls():
    async def pipe(reader, writer):
        later = asyncio.get_running_loop().call_later
        try:
            while data := await reader.read(1 << 20):
                later(ROUND_TRIP / 2, writer.write, data)
        except OSError:
            pass
        later(ROUND_TRIP / 2, writer.close)

    async def serve(reader, writer):
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1])
        except OSError:
            return writer.close()
        await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer))

    servers = [await asyncio.start_server(serve, "127.0.0.2", port) for port in (7100, 7300, *WITNESSES)]
    await servers[0].serve_forever()


def send(frames):
    with socket.socket(type=socket.SOCK_DGRAM) as sink, socket.socket(type=socket.SOCK_DGRAM) as sender:
        sink.bind(("127.0.0.1", 9200))
        sender.connect(("127.0.0.1", 7100))
        began, sent = time.time(), 0
        while sent < len(frames):
            due = int((time.time() - began) * RATE)
            for frame in frames[sent:due]:
                sender.send(frame)
            sent = due
            time.sleep(0.0005)
        time.sleep(10)


def job():
    frames, dice, nodes, delays = [], random.Random(1), [], []
    for n in range(RATE * SECONDS):
        frame = struct.pack("!2I", 8 << 24, 100 << 8) + udp(30000 + n % 30000, dice.randbytes(16), ident=n)
        frames += [frame] * (2 if dice.random() < 1 / 1500 and not CONTROL else 1)
    multiprocessing.Process(target=lambda: asyncio.run(delay_calls()), daemon=True).start()
    with tempfile.TemporaryDirectory() as folder:

        def start(*words, stdout=subprocess.DEVNULL):
            nodes.append(subprocess.Popen([rig.PROGRAM, *words], cwd=folder, stdout=stdout, stderr=subprocess.DEVNULL))
            return nodes[-1]

        def read(lines):
            for row in map(json.loads, lines):
                if "last_time" in row:
                    delays.append(time.time() - datetime.fromisoformat(row["last_time"]).timestamp())

        Path(folder, "c.toml").write_text(SETTINGS)
        try:
            need(start("init", "c.toml").wait() == 0, "init failed")
            for name in ("ledger", "gateway", "verifier", "tagger", "exit", "witness-1", "witness-2", "witness-3"):
                start("run", name, "--settings", "c.toml")
            need(any(time.sleep(0.3) or start("status", "--check").wait() == 0 for _ in range(60)), "no cluster")
            time.sleep(4)
            reader = start("observe", "web", "-f", "--all", "--json", stdout=subprocess.PIPE)
            threading.Thread(target=read, args=(reader.stdout,), daemon=True).start()
            send(frames)
        finally:
            for node in nodes:
                node.kill()
                node.wait()
    need(delays, "no verdicts")
    print(f"the median verdict took {statistics.median(delays):.2f} s")
    return statistics.median(delays) > 2


main(job)
