# N886: A gateway that is named by --gateway gets the operator's token even if it was expelled.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs.

**How it showed.** A gateway's server was expelled under 0.3.0, and the settings still named it. After the upgrade and a new `init`, `status` sent the token to its address.

**Cause.** Only this release's `server expel` and `node remove` mark a gateway as barred in the set-up folder. The folder is as unaware if the command was run elsewhere.
The tester read in the code that it is so too if the answer to `node remove` is lost. That was [N990](N990-interrupted-removal-trusts-gateway.md).

**What was tried.** A folder that holds no mark is the same as that of a cluster which expelled nobody, and it can learn more only by asking a gateway, with the token. To bar what the first answer shows would still send it once.
A whole fix needs gateways to prove that they are still admitted before a client speaks, which is a new protocol. The changelog now has an upgrade step: take such a gateway out of the settings, and rotate the token. That is no fix.

**Fix.** See [taking trust away](../taking-trust-away.md).

**The earlier test.** `tests/bugs/operator/upgrade_trusts_expelled_gateway.py --no-mark`, also with `--relay`.

**Reopened.** This entry was "a gateway that an earlier release expelled is still sent the operator's token", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: A gateway that is named by `--gateway` gets the operator's token even if it was expelled.

**It stayed open for a time.** `tests/bugs/operator/named_gateway_is_trusted_though_expelled.py` shows it. No fix was built. The proof of standing names the gateway's host, so demanding it of a named URL would refuse every proxy and load balancer. It needs a setting that says which names stand for the gateways.

**What closed it.** An operator's command now demands the proof of a named URL too, unless that may be a proxy. It is none if the data folder lists it or has barred its host, or if its certificate must come from a cluster's authority, which certifies only servers. That needed no setting. A gateway with a public certificate, named without its data folder, is still the operator's own choice, as any URL is.

**Test.** The script above, which failed without the fix.
