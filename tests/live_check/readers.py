"""Tenants who read through both gateways, and note every answer with its times."""

import http.client
import json
import random
import ssl
import sys
import threading
import time
from collections.abc import Callable
from itertools import cycle
from pathlib import Path
from typing import Any

from topology import CHAINS, NODE_PORT, TENANTS, Chain, host, named

Json = dict[str, Any]
BROKEN = (OSError, http.client.HTTPException, json.JSONDecodeError)


class Client:
    def __init__(self, data: Path, gateway: str, tenant: str, timeout: float = 8) -> None:
        self.headers = {"Authorization": f"Bearer {(data / 'tenants' / f'{tenant}.token').read_text().strip()}"}
        self.connection = http.client.HTTPSConnection(
            host(gateway), NODE_PORT + 2, timeout=timeout, context=ssl.create_default_context(cafile=data / "ca.crt")
        )

    def ask(self, path: str, body: Json | None = None) -> http.client.HTTPResponse:
        self.connection.request("GET" if body is None else "POST", path, body and json.dumps(body), self.headers)
        return self.connection.getresponse()

    def listing(self, chain: str, what: str) -> list[Json]:
        rows: list[Json] = []
        page: Json = {"more": True}
        while page["more"]:
            answer = self.ask(f"/v1/chains/{chain}/{what}?limit=1000" + (f"&cursor={page['cursor']}" if rows else ""))
            page = json.load(answer)
            if answer.status != 200:
                raise OSError(page["error"])
            rows += page[what]
        return rows


class Readers:
    def __init__(self, folder: Path) -> None:
        self.data, self.out, self.lock = folder / "data", (folder / "answers.jsonl").open("w"), threading.Lock()

    def note(self, reader: str, chains: list[str], asked: float, **answer: Any) -> None:
        line = json.dumps({"reader": reader, "chains": chains, "asked": asked, "got": time.time(), **answer})
        with self.lock:
            self.out.write(line + "\n")

    def stream(self, reader: str, chains: list[Chain], gateways: list[str], timeout: float) -> None:
        """Resumes from its last cursors, on the next gateway, whenever the stream breaks or falls silent."""
        cursors: dict[str, str | None] = {chain.name: None for chain in chains}
        names = list(cursors)
        for gateway in cycle(gateways):
            client = Client(self.data, gateway, chains[0].tenant, timeout)
            try:
                client.connection.connect()
                asked, cursor = time.time(), cursors[names[0]]
                if len(chains) > 1:
                    answer = client.ask(
                        "/v1/follow", {"chains": [{"name": n, "cursor": c} for n, c in cursors.items()]}
                    )
                else:
                    answer = client.ask(
                        f"/v1/chains/{names[0]}/verdicts?follow=true" + (f"&cursor={cursor}" if cursor else "")
                    )
                while answer.status == 200 and "error" not in (line := json.loads(answer.readline())):
                    if "status" in line:
                        self.note(reader, names, asked, status=line["status"])
                    else:
                        self.note(reader, [line["chain"]], asked, verdicts=[line])
                        cursors[line["chain"]] = line["cursor"]
            except BROKEN:
                pass
            client.connection.close()
            time.sleep(0.2)

    def follow_incidents(self, tenant: str, gateways: list[str]) -> None:
        cursor = ""
        for gateway in cycle(gateways):
            client = Client(self.data, gateway, tenant, 1.5)
            try:
                asked, answer = time.time(), client.ask("/v1/incidents?follow=true" + (cursor and f"&cursor={cursor}"))
                while answer.status == 200 and "error" not in (line := json.loads(answer.readline())):
                    if "status" in line:
                        cursor = line["status"]["cursor"]
                    self.note(
                        f"incidents {tenant}",
                        [],
                        asked,
                        **({"feed": line["status"]} if "status" in line else {"incident": line}),
                    )
            except BROKEN:
                pass
            client.connection.close()
            time.sleep(0.2)

    def poll(self, reader: str, chains: list[Chain], gateway: str) -> None:
        """Pages on from its cursors, and now and then asks for the newest verdicts, which it may have seen before."""
        client, cursors = Client(self.data, gateway, chains[0].tenant), dict[str, str]()
        for chain in cycle(chains):
            asked, again = time.time(), random.random() < 0.15
            query = (
                "last=40"
                if again
                else "limit=1000" + (f"&cursor={cursors[chain.name]}" if chain.name in cursors else "")
            )
            try:
                answer = client.ask(f"/v1/chains/{chain.name}/verdicts?{query}")
                page = json.load(answer)
                if answer.status == 200:
                    self.note(reader, [chain.name], asked, again=again, **page)
                    if not again:
                        cursors[chain.name] = page["cursor"]
            except BROKEN:
                client.connection.close()
            time.sleep(0.05)

    def watch_oldest(self, chains: list[Chain], gateway: str) -> None:
        client = Client(self.data, gateway, chains[0].tenant)
        for chain in cycle(chains):
            try:
                asked, page = time.time(), json.load(client.ask(f"/v1/chains/{chain.name}/verdicts?limit=1"))
                for row in page.get("verdicts", []):
                    expired = page.get("expired", False)
                    self.note("oldest", [], asked, oldest_of=chain.name, oldest=row["sequence"], expired=expired)
            except BROKEN:
                client.connection.close()
            time.sleep(0.1)

    def run(self) -> None:
        def spawn(job: Callable[..., None], *arguments: Any) -> None:
            threading.Thread(target=job, args=arguments, daemon=True).start()

        gateways = named("gateway")
        for tenant in TENANTS:
            own = [chain for chain in CHAINS if chain.tenant == tenant]
            spawn(self.stream, f"roam {tenant}", own, gateways, 1.5)
            spawn(self.follow_incidents, tenant, gateways)
            spawn(self.watch_oldest, own, gateways[TENANTS.index(tenant)])
            for gateway in gateways:
                spawn(self.poll, f"poll {gateway} {tenant}", own, gateway)
                for chain in own:
                    spawn(self.stream, f"stream {gateway} {chain.name}", [chain], [gateway], 20)
        sys.stdin.read()
        self.lock.acquire()
        self.out.close()


if __name__ == "__main__":
    sys.setswitchinterval(0.001)
    Readers(Path(sys.argv[1])).run()
