"""H610. install.md, Removing a node: "Every node that is in touch with the cluster refuses it from then on, closes
the connections to it", and the set-up folder "then stops listing a gateway that was put out".

Trigger: the removed gateway shares its server with another gateway. --control: it shares it with a verifier."""

# Open: H610
# Shows: by timing
import json

from harness import CONTROL, FRONT, Receiver, Sender, main


def scene(f):
    host = "127.0.1.1" if CONTROL else FRONT
    f.nodes["gateway-2"] = dict(role="gateway", host=host, port=7610)
    f.boot()
    f.run("node", "remove", "gateway-2")
    Receiver()
    Sender().stop(after=35)  # Every packet is of after the removal.
    code, body = f.http("/v1/chains/web/verdicts?limit=10000", host=host, port=7612, token=f.token("acme"))
    packets = sum(v["packets"] for v in json.loads(body)["verdicts"]) if code == 200 else 0
    listed = ":7612" in (f.setup / "gateways").read_text()
    return (
        packets or listed,
        (
            f"expected the removed gateway to read nothing, and not to be listed; 35 s later it answered {code} with"
            f" verdicts on {packets} later packets; the set-up folder lists it: {listed}"
        ),
    )


main(scene)
