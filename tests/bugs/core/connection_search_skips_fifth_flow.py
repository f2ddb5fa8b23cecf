"""One connection's packets are spread over six of a chain's taggers, so it has six flows at once. Paging through
/connection skips the verdicts of two of them on every page but the first, and so does `observe` of that connection.

With `--control` there are four taggers.
"""


import json
import os
import pathlib
import time

from harness import Cluster, chain, main
from testbed.frames import udp
from testbed.reading import fetch
from testbed.script import CONTROL, paced

NODES = ["tagger", *(f"tagger-{n}" for n in range(1, 4 if CONTROL else 6))]
SEARCH = "/v1/chains/a/connection?src_ip=192.0.2.1&src_port=4000&dest_ip=198.51.100.2&dest_port=53&proto=UDP&limit=10"


def job():
    taggers = ", ".join(f'{{ name = "s{n}", node = "{node}", at = ["b{n}:tx"] }}' for n, node in enumerate(NODES))
    settings = chain("a", [""]).replace('tagger = "tagger"\n', "")
    settings = settings.replace('tagger_at = ["a0:tx"]', f"taggers = [{taggers}]")
    more = [f'[[node]]\nrole = "tagger"\nname = "{node}"\nport = {7150 + 3 * n}\n' for n, node in enumerate(NODES[1:])]
    with Cluster(settings, witnesses=1, nodes="".join(more)) as cluster:
        token = pathlib.Path(cluster.root, "chainwitness-data/tenants/t.token").read_text().strip()
        for n in paced(200, 8):
            frame = udp(4000, os.urandom(20), ident=n)
            cluster.put(f"b{n % len(NODES)}", frame)
            time.sleep(0.004)
            cluster.play(("1 2 3", frame))
        own = {row["sequence"] for row in cluster.verdicts("a") if row.get("src_port") == 4000}
        pages = [json.loads(fetch(token, SEARCH)[1])]
        while pages[-1]["more"]:
            pages.append(json.loads(fetch(token, f"{SEARCH}&cursor={pages[-1]['cursor']}")[1]))
    assert len(pages) > 1, pages
    found = own & {verdict["sequence"] for page in pages for verdict in page["verdicts"]}
    return found != own, f"the pages have {len(found)} of the connection's {len(own)} verdicts"


main(job)
