"""H721. Of a tenant's incident streams that have an `until`, only the first 259 on a gateway are ever sent an
incident.

Promise (api.md, Limits): "Open streams: 5,000 a tenant"; (Incidents): "`type`, `chain`, `id`, `since` and `until`
filter". Trigger: 300 streams whose `until` is tomorrow. Control: 300 with none. """

# Open: H721
# Shows: by timing
import threading
import time

from harness import CONTROL, harm, lines_of, main, request, stamp


def body(cluster):
    token, streams = cluster.tenant_with_traffic(), []
    for _ in range(300):
        answer = request(
            token,
            "/v1/incidents?follow=true&type=tampering" + ("" if CONTROL else f"&until={stamp(time.time() + 86400)}"),
        )
        assert answer.status == 200
        streams.append(lines_of(line.decode() for line in answer))
    time.sleep(3)
    harm()
    time.sleep(20)
    told = sum(any('"tampering"' in line for _, line in lines) for lines in streams)
    assert told
    return told < 300, f"expected the incident on all 300 streams; after 20 s {told} have it"


threading.excepthook = lambda _: None  # The streams break when the cluster stops.
main(body)
