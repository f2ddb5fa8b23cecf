"""Once a chain is forgotten, a cursor that began with its name skips the next chain of that name, and says nothing.

Promise (api.md): "a stream or cursor that began with `chain=NAME` gives the rest of the old chain's incidents and all
of the new one's", and "a cursor never passes an incident"; (operations.md): "A read that reaches erased data says so."
Trigger: between two runs of a reader, its chain is tampered with, removed and forgotten. A second of that name is
tampered with and replaced by a third. Control: the reader names no chain.
"""

# Open: N2025
# Shows: by timing

import json
import time

from harness import CONTROL, ask, harm, main, wait_for


def body(cluster):
    token = cluster.add_tenant("a")

    def tamper_and_remove(id):
        harm(vni=1000 + id)
        path = f"/v1/incidents?type=tampering&chain=web&chain_id={id}"
        wait_for(lambda: ask(token, "GET", path)[1].get("incidents"), 20, "the incident")
        cluster.run("chain", "remove", "web")

    def add(id):
        cluster.add_chain("a", "web", 1000 + id, "--wait")
        wait_for(lambda: ask(token, "GET", "/v1/chains/web/verdicts")[0] == 200, 20, "the chain")

    def read():
        code, out, err = cluster.cli(token, "incidents", "--json", "--cursor-file", cluster.path("place"),
                                     *([] if CONTROL else ["--chain", "web"]))
        assert code == 0, err
        return [json.loads(line) for line in out.splitlines()], err

    cluster.run("retention", "3s", "--history", "3s", "--yes")
    add(1)
    read()
    tamper_and_remove(1)
    wait_for(lambda: ask(token, "GET", "/v1/chains/web/verdicts")[0] == 404, 60, "the chain to be forgotten")
    cluster.run("retention", "forever")
    add(2)
    tamper_and_remove(2)
    time.sleep(15)  # A name is free once its chain has closed.
    add(3)
    incidents, err = read()
    print([(one["id"], one["type"]) for one in incidents], err)
    kept = len(ask(token, "GET", "/v1/incidents?type=tampering")[1]["incidents"])
    assert kept == 1
    got = sum(one["type"] == "tampering" for one in incidents)
    return not got or "expired" not in err, (f"the ledger holds {kept} tampering incident of `web`, and the reader got "
                                             f"{got}; it was told of the erased one: {'expired' in err}")


main(body)
