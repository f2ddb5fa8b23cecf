# V712: A declared queue lets a link change ECN, but the signed report lists no permission, and the tenant can see it nowhere

Status: open
Class: DOC

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 3 of 3.

**V712** (E6, I6). `permitted_by` in `control/change_archive.cc` leaves out `queues`, and so does `stage_json`. A later change is an incident, but by the code it is not in the tenant's trail. A queue also makes drops `minor`.
*Fix:* list it in both. *Elsewhere:* the chain's `link_talk`.

**Test.** None in this repository fails for it yet.
