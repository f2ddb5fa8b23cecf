"""After the traffic, asks for each chain's list in the other ways that the API has. check_answers.py judges them."""

import json
import random
import subprocess
from urllib.parse import urlencode

from cluster import Cluster
from readers import Client, Json
from topology import CHAINS, FLOODED, TENANTS, Chain

CONNECTION = ("src_ip", "src_port", "dest_ip", "dest_port", "proto")


def get(client: Client, path: str, **query: object) -> Json:
    answer = client.ask(f"{path}?{urlencode(query)}")
    page: Json = json.load(answer)
    if answer.status != 200:
        raise OSError(f"{path} {query}: {answer.status} {page}")
    return page


def pages(client: Client, path: str, what: str, query: Json, size: int, backward: bool) -> list[Json]:
    rows: list[Json] = []
    place: Json | None = {}
    while place is not None:
        page = get(client, path, **query, **place, **{"last" if backward else "limit": size})
        rows = page[what] + rows if backward else rows + page[what]
        place = (
            ({"before": page["earlier"]} if "earlier" in page else None)
            if backward
            else {"cursor": page["cursor"]} if page["more"] else None
        )
    return rows


def filters(rows: list[Json], rng: random.Random) -> list[Json]:
    asks: list[Json] = [{}, {"verdict": "tampered"}, {"verdict": "clean,unverifiable"}]
    names = [name for row in rows for name in (row, *row["findings"]) if "src_ip" in name]
    odd = [row for row in rows if row["verdict"] != "clean"]
    for row in rng.sample(rows, min(4, len(rows))) + rng.sample(odd, min(6, len(odd))):
        times = sorted((row[rng.choice(("first_time", "last_time"))], rng.choice(rows)["last_time"]))
        asks += [
            {"flow": row["flow"]},
            {"since": times[0], "until": times[1]},
            {"since": row["last_time"], "until": row["last_time"]},
        ]
    for name in rng.sample(names, min(5, len(names))):
        asks += [
            {"ip": name["src_ip"]},
            {"port": name["src_port"], "proto": name["proto"]},
            {key: name[key] for key in CONNECTION},
        ]
    return asks


def export(cluster: Cluster, client: Client, chain: Chain) -> Json:
    file, signer = cluster.folder / "export.jsonl", cluster.folder / "signer.txt"
    file.write_bytes(client.ask(f"/v1/chains/{chain.name}/export").read())
    signer.write_bytes(
        subprocess.run([cluster.product, "signer", "--data-dir", cluster.data], capture_output=True, check=True).stdout
    )
    code = subprocess.run([cluster.product, "check-export", file, "--signer", signer], capture_output=True).returncode
    rows = [json.loads(line) for line in file.read_text().splitlines()[1:-1]]
    return {"exit": code, "rows": [{key: value for key, value in row.items() if key != "link"} for row in rows]}


def ask(cluster: Cluster, lists: dict[str, list[Json]], rng: random.Random) -> Json:
    asked: Json = {"filters": [], "connections": [], "exports": {}, "incidents": {}, "chains": []}
    for chain in CHAINS:
        client, rows = Client(cluster.data, rng.choice(("gateway-1", "gateway-2")), chain.tenant), lists[chain.name]
        for query in filters(rows, rng):
            found = pages(
                client,
                f"/v1/chains/{chain.name}/verdicts",
                "verdicts",
                query,
                rng.choice((97, 1000)),
                rng.random() < 0.5,
            )
            asked["filters"].append((chain.name, query, [row["sequence"] for row in found]))
            if "src_ip" in query:
                page = get(client, f"/v1/chains/{chain.name}/connection", limit=10000, **query)
                asked["connections"].append(
                    (
                        chain.name,
                        query,
                        page["pooled"],
                        *([row["sequence"] for row in page[key]] for key in ("verdicts", "findings")),
                    )
                )
        asked["exports"][chain.name] = export(cluster, client, chain)
    for tenant in TENANTS:
        client = Client(cluster.data, "gateway-1", tenant)
        asked["incidents"][tenant] = [
            pages(client, "/v1/incidents", "incidents", {}, 37, backward) for backward in (False, True)
        ]
        asked["chains"] += get(client, "/v1/chains")["chains"]
    asked["schema"] = get(client, "/verdict.schema.json")
    asked["flooded"] = Client(cluster.data, "gateway-1", FLOODED.tenant).listing(FLOODED.name, "verdicts")
    return asked
