/* What a member syncs, and when: the terms, log and marks of docs/internals/group-protocol.md. test_log.py runs it.
 * A vote belongs to a disk here, and a change of members is one step. quorum.pml has runs.
 *
 * Each step is one member taking one message, or acting alone. Any step may never happen, and nothing has a
 * clock, so this covers every loss, pause and partition. A candidate takes any later term that it likes, which
 * covers a coordinator restored from a backup. A write is part of the step that answers for it, and so is
 * its mark. A primary's own sync is a step of its own, which a commit waits for.
 * A member whose last change of members removed it may stand too.
 *
 * IDS, TERMS and LENGTH bound the search. FIRST is the first config, as a set of ids. CHANGES lets members be
 * added and removed, and WIPE lets one get an empty or old disk. SNAPSHOT, DOUBT and FENCE each add
 * what the part of that name says. Each BUG_ plants one. */

#define NOBODY IDS
#define STANDBY 0
#define CANDIDATE 1
#define PRIMARY 2
#define GONE 3
#define ASIDE 4 /* it takes no part, and keeps its files */

#define bit_of(id) (1 << (id))
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define takes_part(id) (m[id].role < GONE)
#define config_of(id) m[id].config[m[id].last]
#define majority(set, id) (2 * size((set) & config_of(id)) > size(config_of(id)))
#define last_term(id) m[id].log[m[id].last]

typedef Member {
  byte role;
  byte term;
  byte voted_for = NOBODY;
  byte last;
  byte log[LENGTH + 1];    /* each entry's term; entry 0 is the base */
  byte config[LENGTH + 1]; /* in force at each entry */
  byte marked;             /* the entries that its durable mark covers */
  byte votes;              /* a candidate's */
  byte opening;            /* a primary's first entry */
  byte committed;          /* as a primary knows it */
  byte synced[IDS];        /* likewise */
  bool fenced
}

Member m[IDS];
byte history[LENGTH + 1]; /* the term of each entry that any primary has committed */
byte committed_in[LENGTH + 1];
byte led;                 /* the terms that have had a primary */
bool wiped;
byte claimed;             /* the coordinator's term */
byte recorded;            /* its committed entry, as an index of the history */
byte known[IDS];          /* that entry, as each member last read it */
byte copied = NOBODY;     /* whose snapshot is kept */
Member snapshot;
byte told;                /* the members that have had proof that the group was replaced */
hidden byte k, held, at;

inline stand_by(id) {
  m[id].role = STANDBY; m[id].votes = 0; m[id].opening = 0; m[id].committed = 0;
  for (k : 0 .. IDS - 1) { m[id].synced[k] = 0 }
  skip
}

inline enter(id, later) {
  if
  :: later > m[id].term -> stand_by(id); m[id].term = later; m[id].voted_for = NOBODY; sync(id)
  :: else
  fi;
  skip
}

inline cut(id, length) {
  for (k : length + 1 .. LENGTH) { m[id].log[k] = 0; m[id].config[k] = 0 }
  m[id].last = length
}

inline append(id, entry_term, entry_config) {
  m[id].log[m[id].last + 1] = entry_term; m[id].config[m[id].last + 1] = entry_config;
  m[id].last++
}

inline sync(id) {
#ifndef BUG_UNSYNCED_MARK
  m[id].marked = m[id].last;
#endif
  m[id].synced[id] = (m[id].role == PRIMARY -> m[id].last : 0)
}

#ifdef BUG_WITHOUT_THE_PRIMARY
#define own_sync(held, id) true
#else
#define own_sync(held, id) (held & bit_of(id))
#endif

inline commit(id) {
  for (at : m[id].committed + 1 .. m[id].last) {
    held = 0;
    for (k : 0 .. IDS - 1) { held = held | (m[id].synced[k] >= at -> bit_of(k) : 0) }
#ifndef BUG_EARLIER_TERM
    held = (at >= m[id].opening -> held : 0);
#endif
    m[id].committed = (majority(held, id) && own_sync(held, id) -> at : m[id].committed)
  }
  for (at : 1 .. m[id].committed) {
    /* The primary has synced what it commits. */
    assert(m[id].synced[id] >= at);
    /* No two members commit different entries. */
    assert(history[at] == 0 || history[at] == m[id].log[at]);
    committed_in[at] = (history[at] == 0 -> m[id].term : committed_in[at]);
    history[at] = m[id].log[at]
  }
  skip
}

inline lead(id) {
  /* A term has one primary, and it has all that earlier terms committed. */
  assert(!(led & bit_of(m[id].term)));
  led = led | bit_of(m[id].term);
  for (at : 1 .. LENGTH) {
    assert(history[at] == 0 || committed_in[at] > m[id].term || m[id].log[at] == history[at])
  }
  m[id].role = PRIMARY; m[id].votes = 0; m[id].opening = m[id].last + 1; sync(id);
  if
  :: m[id].last < LENGTH -> append(id, m[id].term, config_of(id))
  :: else
  fi;
  skip
}

#ifdef BUG_SHORT_LOG
#define complete(a, b) true
#else
#define complete(a, b) (last_term(a) > last_term(b) || (last_term(a) == last_term(b) && m[a].last >= m[b].last))
#endif

#ifdef BUG_TWO_VOTES
#define may_vote(b) true
#else
#define may_vote(b) (m[b].voted_for == NOBODY)
#endif

#ifdef BUG_EARLY_CHANGE
#define may_change(a) (m[a].committed == m[a].last || m[a].last == m[a].opening)
#else
#define may_change(a) (m[a].committed >= m[a].opening && m[a].config[m[a].committed] == config_of(a))
#endif

#ifdef BUG_CANDIDATE_GOES_ON
#define concede(b) skip
#else
#define concede(b) stand_by(b)
#endif

#define may_stand(a) ((config_of(a) | m[a].config[(m[a].last > 0 -> m[a].last - 1 : 0)]) & bit_of(a))

#ifdef BUG_REMOVED_COUNTS_ITSELF
#define elected(a) (2 * size(m[a].votes & (config_of(a) | bit_of(a))) > size(config_of(a)))
#else
#define elected(a) majority(m[a].votes, a)
#endif

#define reaches(a, entry) \
  (last_term(a) > history[entry] || (last_term(a) == history[entry] && m[a].last >= entry))

#ifdef BUG_NO_RECORD
#define may_claim(a, t) (t == claimed + 1)
#else
#define may_claim(a, t) (t == claimed + 1 && reaches(a, recorded))
#endif

#if defined(BUG_VOTER_IGNORES_RECORD) || defined(BUG_NO_RECORD)
#define credible(a, b) true
#else
#define credible(a, b) reaches(a, known[b])
#endif

#ifdef BUG_FENCED_GOES_ON
#define may_propose(a) true
#else
#define may_propose(a) !m[a].fenced
#endif

#define stand(a, t) \
  :: d_step { takes_part(a) && may_stand(a) && t > m[a].term && t <= TERMS && (!SNAPSHOT || may_claim(a, t)) -> \
              claimed = (SNAPSHOT -> t : 0); \
              enter(a, t); m[a].role = CANDIDATE; m[a].voted_for = a; m[a].votes = bit_of(a) }

#define toward(a, b) \
  :: d_step { m[a].role == CANDIDATE && takes_part(b) && m[a].term >= m[b].term -> \
              enter(b, m[a].term); \
              if \
              :: may_vote(b) && complete(a, b) && credible(a, b) -> \
                 m[b].voted_for = a; m[a].votes = m[a].votes | bit_of(b) \
              :: else \
              fi } \
  :: d_step { m[a].role == PRIMARY && takes_part(b) && m[a].term >= m[b].term -> \
              enter(b, m[a].term); concede(b); \
              at = 0; \
              do \
              :: at < m[a].last && at < m[b].last && m[a].log[at + 1] == m[b].log[at + 1] -> at++ \
              :: else -> break \
              od; \
              if \
              :: at < m[a].last -> cut(b, at); at++; append(b, m[a].log[at], m[a].config[at]); sync(b) \
              :: else \
              fi; \
              m[a].synced[b] = at; commit(a) } \
  :: d_step { CHANGES && m[a].role == PRIMARY && m[a].last < LENGTH && may_change(a) -> \
              append(a, m[a].term, config_of(a) ^ bit_of(b)); commit(a) }

inline restart(id) {
  if
  :: m[id].role == PRIMARY -> cut(id, m[id].synced[id])
  :: else
  fi;
  stand_by(id);
#ifdef BUG_UNSYNCED_FENCE
  m[id].fenced = false;
#endif
#ifdef BUG_UNSYNCED_TERM
  m[id].term = last_term(id); m[id].voted_for = NOBODY
#endif
}

/* It comes back as an id that no config has yet, which any other id stands for. */
inline wipe(id) {
  wiped = true; stand_by(id); cut(id, 0); m[id].marked = 0; m[id].term = 0; m[id].voted_for = NOBODY;
#ifndef BUG_SAME_ID
  m[id].role = GONE
#endif
}

/* A power loss, and a copy of the directory that lacks one entry. If the mark carries that, it is a restart. */
inline roll_back(id) {
  restart(id);
  if
  :: m[id].last > m[id].marked -> wiped = true; cut(id, m[id].last - 1)
  :: else -> wipe(id)
  fi;
  skip
}

inline copy_files(to, from) {
  to.term = from.term; to.voted_for = from.voted_for; to.last = from.last; to.marked = from.marked;
  for (k : 0 .. LENGTH) { to.log[k] = from.log[k]; to.config[k] = from.config[k] }
  skip
}

/* SNAPSHOT: a member goes back to an earlier state, marks and all. That is safe only if the coordinator has
 * heard of its term and of every commit, and no answer of its has yet to be counted. */
#define counted(id, by) (by == id || (m[by].synced[id] <= recorded && !(m[by].votes & bit_of(id))))
#define all_is_recorded(id) \
  ((recorded == LENGTH || history[recorded + 1] == 0) && m[id].term <= history[recorded] && \
   counted(id, 0) && counted(id, 1) && counted(id, 2))

inline return_to_snapshot(id) {
  wiped = true; stand_by(id); copy_files(m[id], snapshot); known[id] = recorded;
#ifndef BUG_OLD_TERM_STAYS
  enter(id, history[recorded])
#endif
}

/* DOUBT: any number of members cannot trust their files, which may or may not be sound. Each gives them up only
 * for a primary that has a majority without it, and so a committed entry is always left somewhere. */
#define with(a, b) (takes_part(b) && m[b].term == m[a].term && m[a].synced[b] >= m[a].opening -> bit_of(b) : 0)
#define serves(a) (m[a].role == PRIMARY && majority(with(a, 0) | with(a, 1) | with(a, 2), a))
#ifdef BUG_DOUBT_DELETES
#define may_give_up true
#else
#define may_give_up (serves(0) || serves(1) || serves(2))
#endif
#define keeps(id, entry) (m[id].role != GONE && m[id].log[entry] == history[entry])

inline give_up(id) {
  wipe(id);
  for (at : 1 .. LENGTH) { assert(history[at] == 0 || keeps(0, at) || keeps(1, at) || keeps(2, at)) }
  skip
}

/* FENCE: a member that has had the proof proposes no commit, in whichever term and after any restart. */
inline propose(id) {
  assert(!(told & bit_of(id)));
  append(id, m[id].term, config_of(id))
}

#define alone(a) \
  stand(a, 1) stand(a, 2) stand(a, 3) stand(a, 4) \
  :: d_step { m[a].role == CANDIDATE && elected(a) -> lead(a) } \
  :: d_step { m[a].role == PRIMARY && m[a].last < LENGTH && may_propose(a) -> propose(a) } \
  :: d_step { m[a].role == PRIMARY -> sync(a); commit(a) } \
  :: d_step { takes_part(a) -> restart(a) } \
  :: d_step { SNAPSHOT && m[a].committed > recorded -> recorded = m[a].committed } \
  :: d_step { SNAPSHOT && a == 0 && copied == NOBODY && m[a].role == STANDBY -> \
              copied = a; copy_files(snapshot, m[a]) } \
  :: d_step { SNAPSHOT && !wiped && copied == a && all_is_recorded(a) -> return_to_snapshot(a) } \
  :: d_step { DOUBT && takes_part(a) -> restart(a); m[a].role = ASIDE } \
  :: d_step { DOUBT && m[a].role == ASIDE -> stand_by(a) } \
  :: d_step { DOUBT && m[a].role == ASIDE && may_give_up -> give_up(a) } \
  :: d_step { FENCE && takes_part(a) -> m[a].fenced = true; told = told | bit_of(a) } \
  :: d_step { WIPE && !wiped -> wipe(a) } \
  :: d_step { WIPE && !wiped -> roll_back(a) }

init {
  d_step { for (k : 0 .. IDS - 1) { m[k].config[0] = FIRST }; skip }
end:
  do
  alone(0) toward(0, 1) toward(0, 2)
  alone(1) toward(1, 0) toward(1, 2)
  alone(2) toward(2, 0) toward(2, 1)
#if IDS == 4
  alone(3) toward(3, 0) toward(3, 1) toward(3, 2) toward(0, 3) toward(1, 3) toward(2, 3)
#endif
  od
}
