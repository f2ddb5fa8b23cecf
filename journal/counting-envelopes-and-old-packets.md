# Envelopes and old packets in a count

[The count](counting-by-names.md) saw no envelopes ([N5407](bugs/N5407-count-sees-no-envelopes.md)), and left a doubt over functions that may drop ([N5100](bugs/N5100-count-forgets-what-a-function-blocked.md)).
A developer (a model) wrote what follows. All runs were simulated. Neither change was timed, since the machine was busy.

## Envelopes

| Option | Outcome |
|---|---|
| The tap mixes the envelope into the name | Reasoned. A name serves the link and the function, and one tap may send into several links. It cannot say that a TTL may fall, or a mark be set. |
| An exit tries each name that its entry may have had | Reasoned. Among copies it can take the wrong one, and leave an honest exit with none. |
| Each entry keeps its envelope | It has every rule, but copies with different envelopes would fit anything. |
| **Both: what a hop may not touch is in the name, and the entry keeps the rest** | Built. An entry takes 24 bytes, where it took 16. |

An exit that does not fit takes no entry. So the change is a drop and an extra packet, like any other, and the seams needed nothing new.

`FloodMemory.K59_IfALinkSwallowsIt` then failed, with 2.19 MB for 2.10. A hop's least room of 1,680 entries was just the number at which its table doubles. With 1,640 the test passes as it was.

## Old packets

| Option | Outcome |
|---|---|
| The checkpoint has the count's filter | Reasoned. It is saved each second, and a few kB are full after some thousand names. |
| The count hands it to the core in memory | Reasoned. It costs the taps nothing, but is lost with the verifier, and the core must know which of its doubts are the count's. |
| The witness uses the names that it already keeps | That was the plan, and it is unsound. It keeps them for 4 s, and a packet may be held for 30. |
| **The witness keeps a filter of its own, and lists the exits that are not in it** | Built. |

**A filter of blocked names is not enough.** An old packet may leave just after its twin has entered, and be taken for that. The twin is then held, and was never seen to be. So a name that passes while it is in the filter is added again.
While the witness is unsure, any name may have such a twin, and all are added. That is the price: a write for each packet in those 34 s, and up to 2 MB for a chain. A kernel chain pays it at its start.

The list only lifts an excuse. The verifier must still find no entry itself, outside any shadow. A core also ignores the list for 33 s after a counted lapse, of which the witness may have heard late.

## What the tests found

A firewall blocks 5% of its packets and lets some go within 28 s, beside copies and a delayed stream. It forges 60, and the chain is counted three times.

| Step | Told, of 60 |
|---|---|
| Only counts heed the list | 47 to 50, and 28 to 34 after a new key |
| Cores do too | 60 or 61, and 34 to 39 after a new key |
| The filter outlives a new key | 60 or 61 |

The 61 had two causes. Packets that were let go used up what the saved core had listed as told. And a core told as `modify` what the count had told as `inject`.
With those mended, all 24 runs tell 60. One with the list turned off tells 14.

The same firewall, honest, met new keys, reloads, restarts and lapses in 291 runs. Seven accused it, all through an older bug ([N5702](bugs/N5702-nat-accused-of-what-witness-missed.md)).
Reading those showed that a witness's ties can also take a packet for its twin. So every exit that may be old now adds both its names, and not only one that meets a recent entry.

## Keeping the witness sure

At first any stall, miss or change of settings made the witness unsure for 34 s. A developer (a model) then mended each case, and [N5702](bugs/N5702-nat-accused-of-what-witness-missed.md) with them. In the stories of `OldPackets.*` the forgeries told rose from 0 of 10 to all 10, or to at least 8 beside one miss.

| Question | Options |
|---|---|
| Who allows for a packet that a NAT's witness missed? | The witness could call n exits untied. But the core's count would still pay for n more in the shadow, and the witness cannot know when that ends. So the core keeps the count for 33 s. |
| And for its twins? | We first meant to keep the count alive while twins pass. One stream of keepalives from the chain's start would then have kept an unbounded count for ever. Asking the witness's filter would have spread its mistakes to every core. So the core recalls the exit's own name, exactly. |
| Who allows for a miss after a count? | The next core may never hear of the lapse, so the witness must. Its allowance can be stolen, though: it finds no entry for some honest exits that the verifier does place. Those are untied exits, copies that its index overlooks, and packets with an alias. None of them spends it. |
| A second new key | The former key stays for 33 s, so the filter takes both names of each packet. |
| A filter that fills | A new salt does nothing for a filter that says yes to all. More memory only moves the rate. So it records as many of 256 slices of the names as fit, and takes the others in later turns. |

The slices trade: at 30,000 packets/s half the names stay unsure for 68 s, where before all were sure after 34 s with 3% mistakes. From about 100,000 the old filter never recovered, and cost a write for each packet for ever.
