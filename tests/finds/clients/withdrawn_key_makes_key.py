"""H702. An admin key that has been withdrawn still makes a new admin key that never expires, through a gateway that
was briefly away.

Promise (keys.md): "A withdrawal is confirmed like a token's"; (operations.md, Taking trust away): "A named gateway
refuses the old token once it reaches any group that has heard". Here group 0 has saved the withdrawal, and the
gateway has it save the withdrawn key's change. Trigger: gateway-1 is cut off from the ledgers, or else paused,
during the withdrawal. The request is sent only after `key withdraw` has returned, and a moment before the gateway
is back. Control: no fault. """

# Open: H702
# Shows: by timing
import http.client
import http.server
import json
import time

from harness import API, CONTROL, ask, get, main


def body(cluster):
    ledgers = cluster.ledgers_of(0)
    for turn in range(2 if CONTROL else 10):
        name, fault = f"leaked{turn}", ["cut", "pause"][turn % 2]
        leaked = cluster.must(cluster.operator, "key", "add", name, "--scope", "admin", "--expires", "never")
        line = http.client.HTTPConnection("127.0.0.1", API[0], timeout=30)
        line.request("GET", "/v1/keys", None, {"Authorization": f"Bearer {leaked}"})
        assert json.load(line.getresponse())["keys"]
        if not CONTROL:
            cluster.cut("gateway-1", ledgers) if fault == "cut" else cluster.pause("gateway-1")
        print(cluster.cli(cluster.operator, "key", "withdraw", name, ports=API[1:]))
        assert ask(leaked, "GET", "/v1/keys", port=API[1])[0] == 401
        line.request(
            "POST",
            "/v1/keys",
            json.dumps({"name": f"heir{turn}", "scope": "admin", "expires": "never"}),
            {"Authorization": f"Bearer {leaked}"},
        )
        time.sleep(0.3)
        cluster.mend()
        cluster.resume("gateway-1")
        status = line.getresponse().status
        time.sleep(2)
        cluster.wait_healthy()
        if f"heir{turn}" in [key["name"] for key in get(cluster.operator, "/v1/keys", API[1])["keys"]]:
            print(cluster.must(cluster.operator, "audit"))
            return (
                True,
                (
                    f"expected the withdrawn key to be refused; after a {fault} it got {status}, and made a provider's"
                    " admin key that never expires"
                ),
            )
    return False, "expected the withdrawn key to be refused, and it was each time"


main(body)
