"""A function alters half of eight chains' packets for 45 s. A client then follows all eight from their start in one
stream, and reads it without a pause at 100 Mbit/s. The gateway cuts it off within a second, with no error.

The function has a long name only so that 45 s suffice. With `--control` each chain has a stream of its own.
"""


import http.client
import json
import time

from harness import CONTROL, FUNCTION, MODIFY, get, main, packet, request, send

CHAINS, BYTES_A_SECOND = 8, 12_500_000


def follow(token, counts):
    """Returns how many of those chains' verdicts came before the stream ended."""
    stream = request(token, "/v1/follow", body=json.dumps({"chains": [{"name": name} for name in counts]}))
    assert stream.status == 200
    got, due = 0, time.time()
    try:
        while got < sum(counts.values()) and (line := stream.readline()).endswith(b"\n"):
            got += not line.startswith(b'{"status"')
            due += len(line) / BYTES_A_SECOND
            time.sleep(max(0, due - time.time()))
    except (http.client.IncompleteRead, ConnectionError):
        pass
    return got


def body(cluster):
    token = cluster.add_tenant("a")
    path = ["--tagger", "tagger-1", "--exit", "exit-1", "--egress", "127.0.0.1:8000"]
    path += ["--function", f"{'f' * 60}=witness-1,127.0.0.1:{FUNCTION}"]
    for n in range(CHAINS):
        cluster.run("chain", "add", f"c{n}", "--tenant", "a", "--vni", 1000 + n, *path, "--wait")
    send(lambda n: packet(1000 + n % CHAINS, n, 1024 + n // CHAINS, MODIFY * (n // CHAINS % 2)), 800 * CHAINS, 45)
    time.sleep(5)
    counts = {chain["name"]: chain["verdicts"] for chain in get(token, "/v1/chains")["chains"]}
    got = sum(follow(token, {name: counts[name]}) for name in counts) if CONTROL else follow(token, counts)
    return got < sum(counts.values()), f"{got} of {sum(counts.values())} verdicts came before the end"


main(body, ledgers=1, replicas=1)
