# N2684: Away from the set-up folder, `chains`, `incidents` and `acknowledge` send the operator's token to an expelled gateway.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** N886 says that a named gateway must show its standing if its certificate must come from a cluster's authority. Given `--gateway`, `--ca` and `--token-file`, these three sent the token to a mock that had the expelled gateway's certificate.
It showed in 5 of 5 runs, and on d532ee2e (1 run). `status` and `tenant list` withheld it (1 run). This is left of N886. threat-model.md still says that no named gateway is asked.

**Cause.** Only read. `GatewayOptions::connect` demands the proof only if the token equals the data folder's `operator.token`.

**What closed it.** Every command demands the proof by the same rule, whoever's token it has. That guards tenants' tokens too, for one more request.

**Test.** `tests/bugs/operator/named_gateway_is_trusted_though_expelled.py --reader`. The tester's script passes.
