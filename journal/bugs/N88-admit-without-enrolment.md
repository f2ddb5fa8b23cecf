# N88: `POST /v1/operator/admit` with no `enrolment` let the expelled certificate back in

Status: fixed

**Found by.** A tester (a model), on the real programs of 9bb1a7a. The figures below are from its runs.

**How it showed.** The call answered 200, and the expelled server's nodes were up again.

**Cause.** An absent field is 0, and every enrolment is at least that.

**Fix.** Such a call is refused. The cluster cannot choose the number, since it does not know what the set-up folder has issued.

**Test.** `Expulsions.AnAdmissionMustNameAnEnrolment`. The tester's script passes.

**Cost.** None.
