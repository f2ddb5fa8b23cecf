"""The cluster's nodes and chains, and their addresses inside the harness's own namespaces."""

import json
from collections.abc import Sequence
from dataclasses import dataclass

HUB = "10.203.0.1"
WIRE_PORT = 5000
SINK_PORT = 5010  # The flooded chain ends at its first station.
NODE_PORT = 7000
PORTS = {"inline": NODE_PORT, "vxlan": 4789, "plain": 4791}  # A witness hears its function one port higher.
ATTACHMENTS = (*PORTS, "mixed")
FUNCTIONS = ("firewall", "ids", "dpi")
PERMISSIONS = ("nat", "normalize", "reject")
STATIONS = ("tagger>firewall", "firewall", "firewall>ids", "ids", "ids>dpi", "dpi", "dpi>exit")
COUNTS = {"ledger": 5, "verifier": 3, "gateway": 2, "tagger": 2, "witness": 3, "exit": 2}
NODES = tuple(f"{role}-{n}" for role, count in COUNTS.items() for n in range(1, count + 1))
TENANTS = ("acme", "globex")


@dataclass(frozen=True)
class Chain:
    name: str
    rate: float
    tamperings_per_s: float = 0
    flows: str = "auto"
    repeat_share: float = 0.05
    jammed: bool = False
    padding: int = 0  # Zeros at the end of each packet, so that a few packets fill a paused tap's ring or socket.
    lags: tuple[float, ...] = (0,) * len(
        STATIONS
    )  # How long each station keeps every packet, in order and within the limits.
    stall: float = 0  # Every 7 s one station, in turn, lets nothing pass for this long.

    @property
    def number(self) -> int:
        return (*CHAINS, FLOODED).index(self)

    @property
    def slow(self) -> bool:
        return any((self.stall, *self.lags))

    @property
    def vni(self) -> int:
        return 100 + self.number

    @property
    def tenant(self) -> str:
        return "initech" if self is FLOODED else TENANTS[self.number // 2 % 2]

    @property
    def taps(self) -> tuple[str, ...]:
        side = self.number % 2 + 1
        return (f"tagger-{side}", *named("witness"), f"exit-{side}")

    def way(self, attach: str, tap: str) -> str:
        """How this chain is attached at a tap: inline, or in the kernel at a vxlan or a plain point."""
        return (
            ATTACHMENTS[(self.number + self.taps.index(tap) * (self.number // 3)) % 3] if attach == "mixed" else attach
        )


CHAINS = (
    Chain("idle", 0),
    Chain("idle-injected", 0, 0.2),
    Chain("r5", 5, 0.25, repeat_share=0.4),
    Chain("r5-calm", 5, repeat_share=0.4),
    Chain("r50", 50, 0.7, repeat_share=0.25),
    Chain("r50-calm", 50, repeat_share=0.25),
    Chain("r500", 500, 2),
    Chain("r500-calm", 500),
    Chain("r3000", 3000, 3),
    Chain("repeats", 120, 2, repeat_share=0.5),
    Chain("per-connection", 150, 1.5, flows="connection", repeat_share=0.25),
    Chain("one-flow", 80, 1, flows="chain", repeat_share=0.3),
    Chain("jammed", 200, 0.7, jammed=True),
    Chain("jumbo", 450, 1.5, padding=7400),
    Chain("jumbo-calm", 450, padding=7400),
    Chain("slow", 100, 1, lags=(0, 0.3, 0, 0.4, 0.15, 0, 0)),
    Chain("slow-calm", 100, lags=(0.25, 0, 0, 0.6, 0, 0, 0.25)),
    Chain("slow-firewall-calm", 100, lags=(0, 0.6, 0.2, 0, 0, 0, 0)),
    Chain("stalling-calm", 100, stall=2.4),
    Chain("stalling-briefly", 100, 1, stall=0.9),
)
FLOODED = Chain("flooded", 0)  # Another tenant's. Its packets are not recorded.


def named(role: str) -> list[str]:
    return [node for node in NODES if node.startswith(role)]


def host(node: str) -> str:
    return f"10.203.{NODES.index(node) + 1}.2"


def stations_after(tap: str) -> list[int]:
    """The station to which each side of a tap hands its packets."""
    role, _, number = tap.partition("-")
    return {"tagger": [0], "witness": [2 * int(number) - 1, 2 * int(number)], "exit": [7]}[role]


def device(chain: Chain, side: int) -> str:
    return f"v{chain.number}{'io'[side]}"


def points(chain: Chain, attach: str, tap: str, side: int, arrival: bool) -> str:
    way = chain.way(attach, tap)
    vxlan = f"eth0:rx:{PORTS['vxlan'] + side}" + (f" from {HUB} to {host(tap)}" if arrival else "")
    # A plain device's host sends frames on by an ingress chain, before which a tagger can hold none. So only one holds.
    plain = f"{device(chain, side)}:{'tx' if arrival or tap == 'tagger-1' else 'rx'}"
    return json.dumps({"inline": [], "vxlan": [vxlan], "plain": [plain]}[way])


def chain_settings(chain: Chain, attach: str, allowed: Sequence[str], mac_bits: int = 32) -> str:
    def station(number: int) -> str:
        return f'"{HUB}:{(SINK_PORT if chain is FLOODED else WIRE_PORT) + number}"'

    tagger, *witnesses, last = chain.taps
    lines = [
        "[[chain]]",
        f'tenant = "{chain.tenant}"',
        f'name = "{chain.name}"',
        f"vni = {chain.vni}",
        f"mac_bits = {mac_bits}",
        f'tagger = "{tagger}"',
        f"tagger_at = {points(chain, attach, tagger, 0, False)}",
        f'flows = "{chain.flows}"',
        f'exit = "{last}"',
        f"exit_at = {points(chain, attach, last, 0, True)}",
        f"exit_via = {station(6)}",
        f"egress = {station(7)}",
    ]
    for index, (function, witness) in enumerate(zip(FUNCTIONS, witnesses)):
        lines += [
            "[[chain.function]]",
            f'name = "{function}"',
            f'witness = "{witness}"',
            f"via = {station(2 * index)}",
            f"address = {station(2 * index + 1)}",
            f"may_drop = {str(index == 0).lower()}",
            f"allow = {json.dumps(allowed if index == 0 else [])}",
            f"enters = {points(chain, attach, witness, 0, True)}",
            f"leaves = {points(chain, attach, witness, 1, False)}",
        ]
    return "\n".join(lines) + "\n"


def settings(attach: str, nat: bool, certificate_life: str) -> str:
    lines = ['data_dir = "data"', "groups = 2", "replicas = 5", f'certificate_life = "{certificate_life}"']
    for node in NODES:
        role = node.partition("-")[0]
        lines += ["[[node]]", f'name = "{node}"', f'role = "{role}"', f'host = "{host(node)}"', f"port = {NODE_PORT}"]
    for tenant in (*TENANTS, FLOODED.tenant):
        lines += ["[[tenant]]", f'name = "{tenant}"']
    allowed = PERMISSIONS if nat else []
    return "\n".join([*lines, *(chain_settings(chain, attach, allowed) for chain in (*CHAINS, FLOODED))])
