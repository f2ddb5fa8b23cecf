/*
 * The restart rule of src/raft/README.md, for the spin model checker. Run it with check.sh.
 *
 * A replica that restarts is recovering, and its disk may have lost any part of its log and term. A quorum
 * is a majority of replicas that are not recovering, or else every replica, if the recovering ones among them
 * were all running at one moment: when the candidate stood, or when the leader made its last entry. A leader
 * that meets a new boot waits for one more entry (the barrier) to be committed and to reach that replica, and
 * then admits it.
 *
 * Checked: no two leaders ever commit different entries at one index.
 *
 * A vote or an acknowledgement goes straight into the tally of the replica that asked for it, but winning
 * and committing are later steps. So anything can happen in between, as when the message is late, and a
 * tally outlives the boot that gave it. Left to the simulator: changes of members, snapshots, reads, unsynced
 * writes, and messages that outlive the replica that asked.
 *
 * Each of these macros plants a weaker rule, which must fail:
 *   PLAIN_RAFT    a restarted replica trusts its disk
 *   ACKS_COUNT    a recovering replica has no vote, but its acknowledgements count
 *   NO_BARRIER    it is admitted as soon as it has the leader's whole log
 *   ALL_BUT_ONE   recovering replicas need not be unanimous
 *   ASK_PEERS     it recovers by copying the best term and log from enough others to meet every majority
 *   ACKS_ADD_UP   "every replica" may have acknowledged at any times
 *   VOTES_ADD_UP  "every replica" may have voted at any times
 * POWER_CUT asserts that nothing is committed after every replica was recovering at once. It must fail too.
 *
 * Only the first CANDIDATES replicas stand for election. RESTARTS may be 0, for any number of them.
 */

#define MAJORITY (N / 2 + 1)
#define EVERYONE ((1 << N) - 1)
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define EACH(i) for (i : 0 .. N - 1)

#ifdef ALL_BUT_ONE
#define QUORUM(all, trusted, together) (COUNT(trusted) >= MAJORITY || (COUNT(all) >= N - 1 && (together)))
#else
#define QUORUM(all, trusted, together) (COUNT(trusted) >= MAJORITY || ((all) == EVERYONE && (together)))
#endif

#define MAY_RESTART (RESTARTS == 0 || restarts < RESTARTS)

/* An entry names its term and its author, so that two leaders of one term write different entries. */
#define ENTRY(term, author) ((term) * 8 + (author))
#define LAST_TERM(i) (r[i].length == 0 -> 0 : r[i].log[r[i].length - 1] / 8)
#define UP_TO_DATE(a, b) \
  (LAST_TERM(a) > LAST_TERM(b) || (LAST_TERM(a) == LAST_TERM(b) && r[a].length >= r[b].length))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

typedef Replica {
  byte term; byte length; byte log[ENTRIES];  /* on disk */
  byte role; bit voted;
  byte heard;       /* who voted for it, or follows it */
  byte trusted;     /* those of them that were not recovering when they answered */
  byte rebooted;    /* those of them that have restarted since: it cannot see this until they answer again.
                       For a candidate, all that have restarted since it stood. */
  bit latecomer;    /* a recovering boot that it counts may have begun after it stood, or made its last entry */
  byte match[N]; byte barrier[N]; byte commit
};

Replica r[N];
byte recovering;
byte damaged;  /* lost something, and not yet admitted; never more than a minority */
byte restarts;
byte committed[ENTRIES];
bit power_cut;

hidden byte k, m, holders, best;

inline stand_down(i) {
  r[i].role = FOLLOWER; r[i].heard = 0; r[i].trusted = 0; r[i].rebooted = 0; r[i].commit = 0;
  r[i].latecomer = 0;
  EACH(k) { r[i].match[k] = 0; r[i].barrier[k] = 0 }
}

inline learn_term(i, newer) {
  if
  :: newer > r[i].term -> r[i].term = newer; r[i].voted = 0; stand_down(i)
  :: else
  fi
}

inline tally(i, j) {
  r[i].heard = r[i].heard | BIT(j);
  r[i].trusted = (r[i].trusted & ~BIT(j)) | (BIT(j) & ~recovering)
}

inline cut_log(i, keep) {
  for (k : keep .. ENTRIES - 1) { r[i].log[k] = 0 }
  r[i].length = keep
}

inline copy_log(to, from) {
  for (k : 0 .. ENTRIES - 1) { r[to].log[k] = r[from].log[k] }
  r[to].length = r[from].length
}

/* The leader `i` hears from `j`, which has its whole log. */
inline acknowledge(i, j) {
  if
  :: HAS(recovering, j) && (!HAS(r[i].heard, j) || HAS(r[i].rebooted, j)) ->
    r[i].barrier[j] = r[i].length + 1;
#ifndef ACKS_ADD_UP
    r[i].latecomer = 1
#endif
  :: else
  fi;
  r[i].rebooted = r[i].rebooted & ~BIT(j);
  r[i].match[j] = r[i].length;
  tally(i, j);
#ifdef ACKS_COUNT
  r[i].trusted = r[i].trusted | BIT(j)
#endif
}

inline vote(i, j) {
  learn_term(j, r[i].term);
  r[j].voted = 1;
  r[i].latecomer = r[i].latecomer || HAS(r[i].rebooted & recovering, j);
  tally(i, j)
}

inline restart(i) {
  restarts = (RESTARTS == 0 -> 0 : restarts + 1);
  stand_down(i);
  r[i].voted = 1;  /* it may have voted in this term */
  EACH(k) { r[k].rebooted = r[k].rebooted | (r[k].heard & (r[k].role == LEADER -> BIT(i) : 0)) };
#ifndef VOTES_ADD_UP
  EACH(k) { r[k].rebooted = r[k].rebooted | (r[k].role == CANDIDATE -> BIT(i) : 0) };
#endif
#ifndef PLAIN_RAFT
  recovering = recovering | BIT(i);
#endif
#ifdef POWER_CUT
  power_cut = power_cut || recovering == EVERYONE;
#endif
  skip
}

inline admit(i) { recovering = recovering & ~BIT(i); damaged = damaged & ~BIT(i) }

inline find_holders(i) {
  holders = 0;
  EACH(k) { holders = holders | (r[i].match[k] == r[i].length -> BIT(k) : 0) }
}

/* What replica `i` can do alone. */
#define ALONE(i) \
  :: d_step { i < CANDIDATES && r[i].role != LEADER && r[i].term < TERMS -> \
       r[i].term++; stand_down(i); r[i].role = CANDIDATE; r[i].voted = 1; tally(i, i) } \
  :: d_step { r[i].role == CANDIDATE && QUORUM(r[i].heard, r[i].trusted, !r[i].latecomer) -> \
       stand_down(i); r[i].role = LEADER; acknowledge(i, i) } \
  :: d_step { r[i].role == LEADER && r[i].length < ENTRIES -> \
       r[i].log[r[i].length] = ENTRY(r[i].term, i); r[i].length++; r[i].latecomer = 0; acknowledge(i, i) } \
  :: d_step { r[i].role == LEADER && r[i].length > r[i].commit && LAST_TERM(i) == r[i].term -> commit_log(i) } \
  :: d_step { MAY_RESTART -> restart(i) } \
  :: d_step { MAY_RESTART && COUNT(damaged | BIT(i)) < MAJORITY -> roll_back(i, 0) } \
  :: d_step { MAY_RESTART && COUNT(damaged | BIT(i)) < MAJORITY && r[i].length > 1 -> \
       roll_back(i, r[i].length - 1) } \
  ASK(i)

inline commit_log(i) {
  find_holders(i);
  if
  :: QUORUM(holders, holders & r[i].trusted, !r[i].latecomer) ->
    r[i].commit = r[i].length;
    assert(!power_cut);
    for (k : 0 .. r[i].length - 1) {
      assert(committed[k] == 0 || committed[k] == r[i].log[k]);
      committed[k] = r[i].log[k]
    }
  :: else
  fi;
  skip
}

inline roll_back(i, keep) {
  m = keep;
  cut_log(i, m);
  r[i].term = (LAST_TERM(i) > 1 -> LAST_TERM(i) : 1);
  damaged = damaged | BIT(i);
  restart(i)
}

#ifdef ASK_PEERS
/* Asks the MAJORITY replicas that come after it. */
inline ask_peers(i) {
  best = i;
  for (m : i + 1 .. i + MAJORITY) {
    r[i].term = (r[m % N].term > r[i].term -> r[m % N].term : r[i].term);
    best = (UP_TO_DATE(best, m % N) -> best : m % N)
  }
  copy_log(i, best); stand_down(i); r[i].voted = 1; admit(i)
}
#define ASK(i) :: d_step { HAS(recovering, i) -> ask_peers(i) }
#else
#define ASK(i)
#endif

#ifdef NO_BARRIER
#define BARRIER_PASSED(i, j) (r[i].match[j] == r[i].length)
#else
#define BARRIER_PASSED(i, j) (r[i].commit >= r[i].barrier[j] && r[i].match[j] >= r[i].barrier[j])
#endif

/* A follower keeps its own log only if the leader's is a first part of it, judged by terms as Raft does. */
inline replicate(i, j) {
  learn_term(j, r[i].term);
  stand_down(j);
  if
  :: r[i].length == 0 ||
     (r[j].length >= r[i].length && r[j].log[r[i].length - 1] / 8 == LAST_TERM(i))
  :: else -> copy_log(j, i)
  fi;
  acknowledge(i, j)
}

/* What replica `i` can do to replica `j`. */
#define BETWEEN(i, j) \
  :: d_step { i != j && r[i].role == CANDIDATE && UP_TO_DATE(i, j) && \
              (r[j].term < r[i].term || (r[j].term == r[i].term && !r[j].voted)) -> vote(i, j) } \
  :: d_step { i != j && r[i].role == LEADER && r[j].term <= r[i].term -> replicate(i, j) } \
  :: d_step { r[i].role == LEADER && HAS(recovering & r[i].heard & ~r[i].rebooted, j) && \
              r[i].barrier[j] > 0 && BARRIER_PASSED(i, j) -> admit(j); r[i].barrier[j] = 0 }

#if N == 3
#define STEPS(i) ALONE(i) BETWEEN(i, 0) BETWEEN(i, 1) BETWEEN(i, 2)
#else
#define STEPS(i) ALONE(i) BETWEEN(i, 0) BETWEEN(i, 1) BETWEEN(i, 2) BETWEEN(i, 3) BETWEEN(i, 4)
#endif

/* Replica 0 leads term 1, and no one is recovering. */
active proctype group() {
  d_step {
    EACH(m) { r[m].term = 1; r[m].voted = 1 }
    r[0].role = LEADER;
    acknowledge(0, 0)
  }
end:
  do
  STEPS(0) STEPS(1) STEPS(2)
#if N == 5
  STEPS(3) STEPS(4)
#endif
  od
}
