# Taking trust away is confirmed

## The problem

An expulsion or a new token is news, and a node that is cut off hears none (K67). The command said that it was done all the same. A data folder that had not
heard of an expulsion sent the operator's token to the expelled gateway (N886). And a failover handed keys to whichever edge server was next (K64).

## Expulsions and tokens

| Option | |
|---|---|
| A lease from group 0, which the command waits out | A cut-off node and a node whose group 0 is down hear the same. So every verdict in the fleet would stop when group 0 does. |
| Signed expulsions, passed from node to node | Helps only where the cut is partial, and still cannot say when all have heard. |
| **Act where it is heard, and name the rest** | Chosen. It costs nothing while nothing is withdrawn. |

Every heartbeat already said which revision its node follows, and reached group 0's leader. A command's result now names its audience, and the gateway asks the
leader who of them is behind until none is or 6 s have passed. The same wait serves a new inline chain and a removal. Only taps used to report whether they had
*saved* their news. A ledger node or verifier that restarts with an old cache would honour the expelled certificate until its first sync, so all nodes report it now.
Tokens need only be heard, since a gateway saves none.

The lease [has since been added](trust-lease.md) on top.

A new leader has heard from nobody, so it names a dead node that may well have heard before. That errs on the safe side. A node that was never started is named too.

Checking tokens at the verdict groups was weighed, and not built. It would end a token at once on a gateway that is cut off from group 0 alone, where today it takes up
to 31 s and the command says so. But a group can be cut off just as a gateway can, so it needs this same confirmation, with groups as the audience. It is the way to let reads
outlive group 0, and belongs with that change: until the gateway's own 30 s limit goes, it buys little. It [has since been built](reads-without-group-0.md).

## The expelled gateway

| Option | |
|---|---|
| The operator shows a client certificate | Nothing secret is sent, but every script and balancer that uses the token would have to change, and tenants' tokens would still go out. |
| Ask all listed gateways for the expulsions first | Fails if only the expelled one answers. |
| A standing that lasts for some time | It would go by the wall clock of the operator's machine. |
| **A ledger node signs a nonce with the gateway's host** | Chosen. One more request for each command, and no clock. |

The host comes from the gateway's certificate, so an expelled machine gains nothing by passing the nonce to an honest gateway. Any ledger node may sign, so this adds no
need for group 0. Anyone can ask, so a gateway has one round of calls out at a time, for all the nonces that waited. A gateway named by `--gateway` is not asked, since a
balancer's address is in no certificate.

## Who inherits a chain

Spares alone had been tried, and left clusters with none without failover. Now a verifier on a ledger node's server is a spare even if that server has taps: it holds
every key already. After the spares come the verifiers on the chain's exit's and tagger's servers, which hold its key. The witnesses' servers hold it too, but chains move
by pairs of tagger and exit, and a pair's chains have different witnesses. The circles of edge verifiers are deleted. A chain that an earlier release left on a stranger goes
home or to a spare within seconds. The cost: a cluster with no spare now waits for a dead verifier, and must add some when it upgrades.
