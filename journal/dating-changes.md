# A change is dated once, by the cluster

A change of settings excuses something: a leaver's packets, or all that follows a removal. Each of these bugs let whoever heard of it late say when it was made.

| Bug | Who dated it | What that did |
|---|---|---|
| [V204](bugs/V204-former-instance-hides-later-deeds.md) | A new owner, by its takeover | A leaver excused the whole outage. |
| [V203](bugs/V203-removed-chain-accuses-after-a-reboot.md) | A restarted tagger, by its start | The teardown was accused. |
| [N8001](bugs/N8001-idle-leaver-hides-backlogs-drops.md) | The last pull | An idle log ended when the outage began. |

Group 0's replicas already note when each change reached them, on a steady clock (`control/change_times.h`). The verifier kept only the lower bound. It now keeps both, and a removal has them too. The options that lost were reasoned, and not built.

## A removal's date

| Option | Why not, or why |
|---|---|
| The tagger saves the time with the chain | After a reboot it has only its wall clock, and with an empty disk nothing. |
| The verifier saves it in a checkpoint | In the case that was shown, it dies together with the tagger. |
| Doubt all between the tagger's last word and its restart | A tagger that was dead for a minute before the removal would hide that minute at every hop. |
| Always use the cluster's date | It is a few milliseconds before the tagger's. The lapse would then cover the last block of every removed chain, which would no longer be vouched for. |
| **The cluster's, if the tagger's is too late to be true** | A tagger that runs keeps its exact date. |

## An ended log's date

The tester proposed to take a log as complete up to its end. But a slow tap can end a log with part of its ring unread (R810), and those packets would then read as drops.
So the tap settles its logs before a change, exactly as for a pull, and a reader is told that time before it is led on to the next log. That takes no new format.
At first it cost one more round trip at every change. That put `Migration.N7201_*` at 2.03 s, so now a log that goes on without a gap needs none.
