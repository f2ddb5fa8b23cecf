"""`observe --cursor` of one connection prints its earlier tampered verdicts again, on every run.

Promise (tenants.md): "Pass the cursor to the next request, on any gateway, and you get each verdict once and in
order." `--help`: "Resume after the verdict that had this cursor".
Trigger: all five parts of the connection are given. Control: `--proto` is left out.
"""

# Open: N2626
# Shows: by timing

import json
import time

from harness import CONTROL, get, harm, main, wait_for

FLAGS = "--src-ip 198.18.0.1 --src-port 1024 --dest-ip 198.19.0.1 --dest-port 53" + " --proto UDP" * (not CONTROL)


def body(cluster):
    token = cluster.tenant_with_traffic()
    harm()
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 15, "the incident")
    start, runs = ["--all"], []
    for _ in range(3):
        out = cluster.must(token, "observe", "web", "--json", *FLAGS.split(), *start)
        verdicts = [json.loads(line) for line in out.splitlines()]
        runs.append([each["sequence"] for each in verdicts])
        start = ["--cursor", verdicts[-1]["cursor"]] if verdicts else start
        time.sleep(3)
    printed = sum(runs, [])
    return printed != sorted(set(printed)), f"expected each verdict once and in order; three runs gave {runs}"


main(body)
