# Named keys and the audit trail

**The problem.** A tenant had one token, which it could not replace, and an orchestrator needed the operator's, which can also take a backup with every chain's key. Nothing said who had made a change.

| Question | Options, weighed by a developer (a model) | Chosen |
|---|---|---|
| Scopes | A set of rights for each key: more to explain, and most sets make no sense. Four that nest. | Four. A route that names none needs `admin`, so a new one is safe. |
| Where keys lie | Records of their own, with their own news and withdrawals. In their owner's record. | The second. A withdrawal then counts as one of the owner's token, and the verdict groups need nothing new. A gateway that has not heard refuses all that owner's tokens until it has. |
| Does a withdrawal end the keys that the key made? | Yes: one person's leaving would stop the pager. No. | No, but none outlives its maker's expiry, and the list says who made each. |
| Where the trail lies | Gateways' logs: lost with the machine, and written even if the change failed. Group 0's memory: 100,000 entries for each tenant do not fit. | Group 0's store, written by the command itself |
| Who words an entry | The state machine, with a case for each command: a new command would be left out, and replicas of two releases could differ. The gateway, by reflection. | The gateway. It leaves out every field of bytes, which is where secrets are. |

**A wrong guess.** An operator who names no tenant means the provider. So `key add --tenant "$UNSET"` would have made a key to every tenant's verdicts. An empty name is now refused.

## Signing in

| Question | Options | Chosen |
|---|---|---|
| The library | Iddawc is a whole client, but makes its own connections, which the operator's allowance could not check. cjose only checks signatures, and is what Apache's OpenID module uses. | cjose, with libcurl |
| Who redeems the code | The page: its policy lets it reach no other host. | A gateway. The browser keeps one secret, from which the state, the nonce and the PKCE verifier follow, so any gateway can finish. |
| Sessions | A key for each: every sign-in would write to group 0. A token under a MAC. | The second. One user cannot be signed out alone. |
| Many providers, one page | One tenant's provider could send a visitor on to another's, and be handed the code. | A redirect URI for each tenant, which the page checks |

The test's provider is `oidc-provider`, from npm. The provider's documents are fetched for each sign-in, so a change of its keys needs no handling.
