# K9: An injection that never reaches the exit leaves no verdict if every tap that saw it restarts before it is read

Status: fixed

**Found by.** The project's own documents.

**How it showed.** The simulator's audit had to excuse it.

**Cause.** Logs are in memory, so no finding is possible. But only the exit's lost log got a record, so on an idle chain nothing was said.

**Fix.** Every lost part of any tap's log gets a `tap_blind` stray of no packets, and a witness's raises an incident. Reading the code showed
a second way: the verifier has read a run's sum, and the witness restarts or overruns before it is asked for the run in full. That run's time gets
a record too. The audit now excuses only an injection that no tap ever logged and that never left the chain.

**Test.** `LostLog.OfTheOnlyWitnessOfAnInjectionLeavesARecord` and `LostLog.OfThatWitnessLeavesARecordUnderANewOwnerToo`, with the restart from 0 to 2.5 s after the deed.

**Cost.** A witness's restart gives each of its chains one verdict and an incident, idle chains too.
