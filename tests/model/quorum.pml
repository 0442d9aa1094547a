/* Who may elect, commit and read: the seats, runs and quorums of docs/internals/group-protocol.md. test_quorum.py runs it.
 *
 * Each step is one machine acting alone, or taking one message and having its answer noted. Any step may never
 * happen, and nothing has a clock, so this covers every loss, pause and partition. A candidate takes any later
 * term that it likes, which covers an etcd that is absent, down or put back. Every write is synced at once;
 * log.pml has those that are not.
 *
 * A run is named by its machine. When it ends, its name is struck out wherever it stands, so any number of
 * restarts fit in a small search. Machine SEATS is a live clone of any seat.
 *
 * TERMS and LENGTH bound the search, which starts with seat 0 as the primary of term 1. These say what happens:
 *   THIRD                        the state in which seat 2 starts
 *   RESTARTS                     any machine restarts, any number of times
 *   ROLLBACKS, CLONES            any seat gets one, FAULTS times in all, with one suspect at a time
 *   HEALS                        a clone may end, and a suspect become sound, so that another seat is next
 *   REPLACES                     a seat's machine gets an empty directory, and the old one may boot as the clone
 *   CHANGES, REMOVES             a primary confirms seats and marks them away; it removes them
 *   TAKEOVER, FORCE              what the operator does
 *   LEASES, FOUNDING, RECORD     add the part of that name
 *   FOUNDS_AGAIN                 the founder's image may be from before it chose its partner
 * An image may be of any earlier moment, also of the founding or of a smaller group. Being passed over is no fault.
 * Each BUG_ plants one, and each LIMIT_ breaks something that the rules assume. */

#define MACHINES (SEATS + 1)
#define CLONE SEATS
#define NO_SEAT 3

#define OFF 0
#define STANDBY 1
#define CANDIDATE 2
#define PRIMARY 3

/* A config has four bits for each seat: its state, and the run that it names. Then one for each seat's directory. */
#define REMOVED 0
#define AWAY 1
#define PENDING 2
#define CONFIRMED 3
#define ENDED 0
#define run_of(a) (1 + (a == CLONE))
#define seat_of(a) ((a == CLONE) * cloned + (a != CLONE) * a)
#define state_in(config, s) ((config) >> 4 * (s) & 3)
#define run_in(config, s) ((config) >> 4 * (s) + 2 & 3)
#define directory_in(config, s) ((config) >> 12 + (s) & 1)
#define with_seat(config, s, state, its_run) ((config) & ~(15 << 4 * (s)) | ((state) | (its_run) << 2) << 4 * (s))
#define at_least(config, state) \
  ((state_in(config, 0) >= state) + (state_in(config, 1) >= state) + (state_in(config, 2) >= state))
#define majority(count, config) (2 * (count) > at_least(config, AWAY))
#define confirms(config, s, its_run) \
  (state_in(config, s) == CONFIRMED && its_run != ENDED && run_in(config, s) == its_run)

#define config_of(a) m[a].config[m[a].last]
#define last_term(a) m[a].log[m[a].last]
#define place(a) (last_term(a) * 16 + m[a].last)
#define has_all(a) (m[a].log[acknowledged] == history[acknowledged])

/* What a candidate or a primary has from the one run of a seat that it heeds. */
typedef Answer {
  unsigned from : 2;
  unsigned directory : 1;
  unsigned holds : 4;    /* entries, or 1 for a vote */
  unsigned counts : 1;   /* toward a majority, even if that run has ended since */
  unsigned promised : 2  /* the machine, as a run names it, whose promise still lasts */
}

typedef Machine {
  short config[LENGTH + 1]; /* in force at each entry */
  byte log[LENGTH + 1];     /* each entry's term. Entry 1 stands for all before the search. */
  unsigned last : 4;        /* 0 on an emptied disk */
  unsigned directory : 1;
  unsigned term : 3;
  unsigned voted : 2;
  unsigned role : 2;
  unsigned alone : 1;
  unsigned forced : 1;
  unsigned opened : 1;      /* a primary has committed an entry of its own term */
  unsigned committed : 4;
  unsigned house_from : 4;
  Answer heard[SEATS]
}

Machine m[MACHINES];
byte cloned = NO_SEAT;
byte recorded;             /* etcd's record: a place that every candidate must have reached */
byte claimed = 1;          /* and its term */
byte released;             /* the term whose primary has switched over */

/* What no member can see. */
byte history[LENGTH + 1];  /* the term of each entry that any primary has committed */
byte acknowledged = 1;     /* how many those are */
byte led;                  /* the terms that have had a primary */
byte suspect = NO_SEAT;
bool doubled;              /* the suspect has had two runs at once */
byte horizon;              /* no entry was later than this place at its last fault */
byte faults;
byte taken_over;           /* the last term that an operator began without a quorum */

hidden byte k, s, at, votes, house, answers, enough, winners, chosen, passed, seated;
hidden short next;

/* The quorum */

#if defined(BUG_DISK_VOTES)
#define counts_in(config, s, its_run) (state_in(config, s) == CONFIRMED)
#elif defined(BUG_AWAY_VOTES)
#define counts_in(config, s, its_run) (state_in(config, s) % 2 && its_run != ENDED && run_in(config, s) == its_run)
#elif defined(BUG_PENDING_VOTES)
#define counts_in(config, s, its_run) \
  (state_in(config, s) >= PENDING && its_run != ENDED && run_in(config, s) == its_run)
#else
#define counts_in(config, s, its_run) confirms(config, s, its_run)
#endif

#if defined(BUG_NO_FULL_HOUSE)
#define full_house(config) false
#elif defined(BUG_SURVIVOR_READMITS)
#define full_house(config) \
  (house == at_least(config, PENDING) || at_least(config, PENDING) == 2 && votes > 0 && majority(answers, config))
#else
#define full_house(config) (house == at_least(config, PENDING))
#endif

#ifdef BUG_ALONE_BEFORE_RECORD
#define may_commit_alone(a) true
#else
#define may_commit_alone(a) (recorded / 16 == m[a].term || m[a].opened)
#endif

inline begin_count() { votes = 0; house = 0; answers = 0 }

#ifdef BUG_STRANGER_VOTES
#define in_house(a, seat, its) (state_in(config_of(a), seat) >= PENDING)
#else
#define in_house(a, seat, its) (state_in(config_of(a), seat) >= PENDING && directory_in(config_of(a), seat) == its)
#endif

inline count(a, seat, answered, as_confirmed, as_seated) {
  if
  :: answered -> answers++; votes = votes + as_confirmed; house = house + as_seated
  :: else
  fi
}

#define is_quorum(a) (majority(votes, config_of(a)) || full_house(config_of(a)))

/* Sets `enough` if a quorum holds that entry and, for a lease, still keeps its promises. */
inline weigh(a, entry, for_lease) {
  begin_count();
  for (s : 0 .. SEATS - 1) {
    enough = m[a].heard[s].holds >= entry && (!for_lease || s == seat_of(a) || m[a].heard[s].promised);
    count(a, s, enough, m[a].heard[s].counts,
          (in_house(a, s, m[a].heard[s].directory) && m[a].heard[s].holds >= m[a].house_from))
  }
  enough = is_quorum(a) || m[a].alone && (!RECORD || may_commit_alone(a))
}

/* Suspects */

inline accuse(seat) {
  doubled = doubled && suspect == seat; suspect = seat;
  for (k : 0 .. MACHINES - 1) { horizon = (HEALS && place(k) > horizon -> place(k) : horizon) }
  skip
}

/* A seat is sound again once its only run is confirmed, and holds a commit that was made since the fault. */
#ifdef LIMIT_SOUND_WITHOUT_A_COMMIT
#define since_fault true
#else
#define since_fault (history[acknowledged] * 16 + acknowledged > horizon)
#endif

/* A replaced machine is no fault, but a pair needs it erased. */
#define is_replaced (m[CLONE].directory != m[cloned].directory)

inline acquit() {
  if
  :: HEALS && suspect != NO_SEAT && (cloned != suspect || is_replaced && SEATS == 3) &&
     since_fault && has_all(suspect) &&
     confirms(m[suspect].config[acknowledged], suspect, 1) -> suspect = NO_SEAT; doubled = false; horizon = 0
  :: else
  fi;
  skip
}

/* The log */

inline forget(a, seat) {
  m[a].heard[seat].from = ENDED; m[a].heard[seat].holds = 0; m[a].heard[seat].counts = 0; m[a].heard[seat].promised = 0;
  m[a].heard[seat].directory = 0
}

inline stand_by(a) {
  for (s : 0 .. SEATS - 1) { forget(a, s) }
  m[a].role = STANDBY; m[a].forced = 0; m[a].opened = 0; m[a].committed = 0; m[a].house_from = 0; m[a].alone = 0
}

inline cut(a, length) {
  for (k : length + 1 .. LENGTH) { m[a].log[k] = 0; m[a].config[k] = 0 }
  m[a].last = length
}

inline copy_log(to, source) {
  for (k : 1 .. LENGTH) { m[to].log[k] = m[source].log[k]; m[to].config[k] = m[source].config[k] }
  m[to].last = m[source].last
}

inline note(a, b, entries) {
  m[a].heard[seat_of(b)].holds = entries; m[a].heard[seat_of(b)].directory = m[b].directory;
  m[a].heard[seat_of(b)].counts = counts_in(config_of(a), seat_of(b), m[a].heard[seat_of(b)].from)
}

inline commit(a) {
  for (at : m[a].committed + 1 .. m[a].last) {
    if
    :: m[a].log[at] == m[a].term ->
       weigh(a, at, false);
       m[a].committed = (enough -> at : m[a].committed); m[a].opened = m[a].opened | enough
    :: else
    fi
  }
  for (at : 1 .. m[a].committed) {
    /* No two primaries commit different entries. */
    assert(history[at] == 0 || history[at] == m[a].log[at]);
    history[at] = m[a].log[at]
  }
  acknowledged = (m[a].committed > acknowledged -> m[a].committed : acknowledged);
  acquit();
#if !LEASES
  /* Answers that can commit nothing more would only tell states apart. */
  for (s : 0 .. SEATS - 1) {
    if
    :: m[a].heard[s].holds <= m[a].committed -> m[a].heard[s].holds = 0; m[a].heard[s].counts = 0
    :: else
    fi
  }
  m[a].house_from = (m[a].house_from <= m[a].committed + 1 -> 0 : m[a].house_from)
#endif
}

inline append(a) {
  printf("%d appends entry %d, with the config %x\n", a, m[a].last + 1, next);
  m[a].last++; m[a].log[m[a].last] = m[a].term; config_of(a) = next;
  note(a, a, m[a].last); commit(a)
}

#ifdef BUG_ANSWER_BY_SEAT
#define heeds(a, b) true
#else
#define heeds(a, b) (m[a].heard[seat_of(b)].from == run_of(b))
#endif

#define reaches(a, b) (m[b].role != OFF && seat_of(a) != seat_of(b) && m[a].term >= m[b].term)

inline replicate(a, b) {
  printf("%d sends its log to %d\n", a, b);
  m[b].voted = (m[a].term > m[b].term -> 0 : m[b].voted); m[b].term = m[a].term;
  stand_by(b); copy_log(b, a);
  if
  :: heeds(a, b) -> note(a, b, m[a].last); m[a].heard[seat_of(b)].promised = LEASES * run_of(b); commit(a)
  :: else
  fi;
  skip
}

inline turn_to(a, b) {
  printf("%d turns to %d\n", a, b);
  forget(a, seat_of(b)); m[a].heard[seat_of(b)].from = run_of(b); m[a].heard[seat_of(b)].directory = m[b].directory;
#ifndef BUG_HOUSE_OF_OLD_ANSWERS
  m[a].house_from = (LEASES || m[a].committed < m[a].last -> m[a].last + 1 : 0)
#endif
}

/* Changes of a seat */

#define may_append(a) (m[a].role == PRIMARY && m[a].last < LENGTH)

#if defined(BUG_TWO_CHANGES_AT_ONCE)
#define may_change(a) (may_append(a) && m[a].opened)
#elif defined(BUG_CHANGE_BEFORE_OPENING)
#define may_change(a) (may_append(a) && m[a].config[(m[a].opened -> m[a].committed : m[a].last - 1)] == config_of(a))
#else
#define may_change(a) (may_append(a) && m[a].opened && m[a].config[m[a].committed] == config_of(a))
#endif

inline change(a, seat, state, its_run) {
  next = with_seat(config_of(a), seat, state, its_run);
  if
  :: its_run != ENDED && its_run == m[a].heard[seat].from ->
     next = next & ~(1 << 12 + seat) | m[a].heard[seat].directory << 12 + seat
  :: else
  fi;
  m[a].heard[seat].counts = m[a].heard[seat].holds && counts_in(next, seat, m[a].heard[seat].from);
#ifndef BUG_ALONE_FOR_GOOD
  m[a].alone = m[a].alone && !majority(at_least(next, CONFIRMED), next);
#endif
  append(a)
}

#define state_of(a, seat) state_in(config_of(a), seat)
#define names_heeded(a, seat) (run_in(config_of(a), seat) == m[a].heard[seat].from)

#if defined(BUG_CONFIRM_AT_ONCE)
#define ripe(a, seat) (state_of(a, seat) >= PENDING)
#elif defined(BUG_BACK_AT_ONCE)
#define ripe(a, seat) (state_of(a, seat) == AWAY || state_of(a, seat) == PENDING && names_heeded(a, seat))
#elif defined(BUG_ADD_AT_ONCE)
#define ripe(a, seat) (state_of(a, seat) == REMOVED || state_of(a, seat) == PENDING && names_heeded(a, seat))
#else
#define ripe(a, seat) (state_of(a, seat) == PENDING && names_heeded(a, seat))
#endif

#if defined(BUG_PRESENT_SEAT_IS_REPLACED) || defined(BUG_STRANGER_VOTES)
#define may_have(a, seat) true
#else
#define may_have(a, seat) \
  (directory_in(config_of(a), seat) == m[a].heard[seat].directory || state_of(a, seat) <= AWAY || m[a].alone)
#endif

#define may_admit(a, seat) \
  (CHANGES && may_change(a) && may_have(a, seat) && m[a].heard[seat].from != ENDED && \
   !counts_in(config_of(a), seat, m[a].heard[seat].from) && (state_of(a, seat) != REMOVED || !m[a].alone))

#ifdef BUG_MOST_AWAY
#define can_spare(a, seat) true
#else
#define can_spare(a, seat) (at_least(config_of(a), PENDING) - (state_of(a, seat) >= PENDING) >= 2)
#endif

#ifdef BUG_GROUP_OF_ONE
#define may_leave_one(goal) (goal == REMOVED)
#else
#define may_leave_one(goal) false
#endif

#define may_drop(a, seat, goal) \
  (may_change(a) && !m[a].alone && seat != seat_of(a) && state_of(a, seat) > goal && \
   (can_spare(a, seat) || may_leave_one(goal)))

#if defined(BUG_AWAY_AT_ONCE) || defined(BUG_REMOVE_AT_ONCE)
#define step_to(a, seat, goal) goal
#else
#define step_to(a, seat, goal) (state_of(a, seat) == CONFIRMED -> PENDING : goal)
#endif

/* LEASES: a machine that votes or stands has waited out its promises, and those of its earlier runs. */

#ifdef BUG_NO_WAIT_AT_START
#define remembers(by, a) (m[by].heard[seat_of(a)].from != ENDED)
#else
#define remembers(by, a) true
#endif

inline wait_out(a) {
#if LEASES
  for (k : 0 .. MACHINES - 1) {
    if
    :: m[k].heard[seat_of(a)].promised == run_of(a) && remembers(k, a) && m[k].term != released ->
       m[k].heard[seat_of(a)].promised = 0
    :: else
    fi
  }
#endif
  skip
}

inline switch_over(a) {
  released = m[a].term;
#ifndef BUG_READS_IN_SWITCHOVER
  stand_by(a)
#endif
}

/* RECORD: an etcd that never goes back. It lets the operator tell both of a pair to take over. */

#define may_claim(a, t) (t > m[a].term && t <= TERMS && (!RECORD || t == claimed + 1 && place(a) >= recorded))

#ifdef BUG_RECORD_OF_OLD_TERM
#define may_record(a) true
#else
#define may_record(a) (m[a].term == claimed)
#endif

/* Elections */

#if defined(BUG_ONLY_CONFIRMED_STAND)
#define eligible(a) confirms(config_of(a), seat_of(a), run_of(a))
#elif defined(BUG_EMPTIED_FOUNDS)
#define eligible(a) true
#else
#define eligible(a) (m[a].last > 0)
#endif

#define may_stand(a, t) \
  (m[a].role != OFF && eligible(a) && m[a].last < LENGTH && may_claim(a, t))

/* A vote is for one run, which asks once, so it is enough to know that it was cast. */
#ifdef BUG_VOTE_BY_SEAT
#define ballot(a) (seat_of(a) + 1)
#define may_vote_again(b, a) (!m[b].voted || m[b].voted == ballot(a))
#elif defined(BUG_ETCD_IS_TRUSTED)
#define ballot(a) 0
#define may_vote_again(b, a) true
#else
#define ballot(a) 1
#define may_vote_again(b, a) !m[b].voted
#endif

/* A poll that every seat answers allows the most. `twin` says whether the clone answered for its seat. */
inline stand(a, t, twin) {
  printf("%d stands in term %d\n", a, t);
  stand_by(a); m[a].role = CANDIDATE; m[a].term = t; m[a].voted = ballot(a); claimed = (RECORD -> t : 1);
  for (s : 0 .. SEATS - 1) {
    m[a].heard[s].from = (s == cloned && twin -> 2 : 1);
    m[a].heard[s].directory = m[(s == cloned && twin -> CLONE : s)].directory
  }
  m[a].heard[seat_of(a)].from = run_of(a); note(a, a, 1)
}

inline lead(a) {
  /* A term has one primary, and it has all that earlier terms committed. */
  assert(!(led & 1 << m[a].term));
  assert(m[a].term < history[acknowledged] || has_all(a));
  led = led | 1 << m[a].term; m[a].role = PRIMARY; m[a].forced = 0;
  for (s : 0 .. SEATS - 1) { m[a].heard[s].holds = 0; m[a].heard[s].counts = 0 }
  append(a)
}

inline confirm_voters(a) {
  for (s : 0 .. SEATS - 1) {
    next = (m[a].heard[s].holds && state_of(a, s) >= AWAY ->
            with_seat(next, s, CONFIRMED, m[a].heard[s].from) : next)
  }
  skip
}

/* The operator vouches that whoever was last told to take over has since been heard by this one. */
#if RECORD || defined(LIMIT_BOTH_TAKE_OVER)
#define only_one_told(a) true
#else
#define only_one_told(a) (last_term(a) >= taken_over)
#endif

inline tally(a) {
#ifdef BUG_ALONE_IS_STORED
  m[a].alone = last_term(a) == taken_over && state_of(a, seat_of(a)) == CONFIRMED &&
               at_least(config_of(a), CONFIRMED) == 1;
#endif
  weigh(a, 1, false); next = config_of(a);
  if
#ifdef BUG_FOUNDING_CONFIRMS_ALL
  :: enough && m[a].last == 1 -> confirm_voters(a)
#else
  :: FOUNDING && enough && m[a].last == 1 -> next = with_seat(next, seat_of(a), CONFIRMED, run_of(a))
#endif
  :: !enough && m[a].forced && majority(answers, next) && only_one_told(a) ->
     confirm_voters(a); taken_over = m[a].term; enough = true
  :: else
  fi;
  if
  :: enough -> lead(a)
  :: else
  fi;
  skip
}

#ifdef BUG_UNPOLLED_VOTES
#define polled(a, b) true
#else
#define polled(a, b) (m[a].heard[seat_of(b)].from == run_of(b))
#endif

#ifdef BUG_EMPTIED_IS_DEAF
#define would_vote(b, a) (m[b].last > 0 && place(a) >= place(b))
#else
#define would_vote(b, a) (place(a) >= place(b))
#endif

inline vote(b, a) {
  printf("%d votes for %d\n", b, a);
  wait_out(b); stand_by(b); m[b].term = m[a].term; m[b].voted = ballot(a);
  m[a].heard[seat_of(b)].from = run_of(b); note(a, b, 1); tally(a)
}

/* TAKEOVER: one of a pair goes on alone. That suspends the promise, as if the other were the suspect. */

#define other(a) \
  (seat_of(a) != 0 && state_of(a, 0) >= PENDING -> 0 : (seat_of(a) != 1 && state_of(a, 1) >= PENDING -> 1 : 2))

#if FORCE
#define sure_of_itself(a) (state_of(a, seat_of(a)) >= (taken_over -> CONFIRMED : PENDING))
#elif defined(BUG_RESTARTED_GOES_ALONE)
#define sure_of_itself(a) (state_of(a, seat_of(a)) == CONFIRMED)
#elif defined(BUG_PENDING_GOES_ALONE)
#define sure_of_itself(a) (state_of(a, seat_of(a)) >= PENDING && run_in(config_of(a), seat_of(a)) == run_of(a))
#else
/* The code lets an elected run go on alone only while the other answers that it is full, which allows less. */
#define sure_of_itself(a) (counts_in(config_of(a), seat_of(a), run_of(a)) || m[a].role == PRIMARY)
#endif

#define is_pair(a) (at_least(config_of(a), AWAY) == 2)

#if defined(BUG_ALONE_AMONG_THREE)
#define one_of_two(a) true
#elif defined(BUG_TWO_PRESENT_ARE_A_PAIR)
#define one_of_two(a) (at_least(config_of(a), PENDING) == 2)
#else
#define one_of_two(a) is_pair(a)
#endif

#ifdef LIMIT_SURVIVOR_HAD_A_CLONE
#define may_pass_over(a) true
#else
#define may_pass_over(a) (may_suspect(other(a)) || suspect == seat_of(a) && !doubled)
#endif

#define next_term(a) ((RECORD -> claimed : m[a].term) + 1)
#define may_go_alone(a, t) (may_stand(a, t) && one_of_two(a) && sure_of_itself(a) && !m[a].alone)

inline go_alone(a, t) {
  printf("%d is told to take over\n", a);
  passed = other(a);
  if
  :: is_pair(a) -> accuse(passed); taken_over = t
  :: else
  fi;
#ifndef BUG_ALONE_AT_ONCE
  wait_out(a);
#endif
  stand(a, t, false);
  for (s : 0 .. SEATS - 1) { m[a].heard[s].from = (s == seat_of(a) -> run_of(a) : ENDED) }
#ifdef BUG_OTHER_STAYS_CONFIRMED
  next = config_of(a);
#else
  next = with_seat(config_of(a), passed, PENDING, ENDED);
#endif
  next = with_seat(next, seat_of(a), CONFIRMED, run_of(a));
  m[a].alone = 1; lead(a)
}

/* Faults */

#ifdef LIMIT_TWO_SUSPECTS
#define may_suspect(seat) true
#else
#define may_suspect(seat) (suspect == NO_SEAT || suspect == seat)
#endif

inline restart(a) {
  printf("the run of %d ends\n", a);
  stand_by(a); s = seat_of(a);
  for (k : 0 .. MACHINES - 1) {
#ifndef BUG_ANSWER_BY_SEAT
    m[k].heard[s].from = (m[k].heard[s].from == run_of(a) -> ENDED : m[k].heard[s].from);
#endif
    for (at : 1 .. m[k].last) {
      next = m[k].config[at];
      m[k].config[at] = (run_in(next, s) == run_of(a) -> with_seat(next, s, state_in(next, s), ENDED) : next)
    }
  }
  skip
}

/* Of the disks that had this log, the one with the lowest term and no vote allows the most. */
inline go_back(a, length) {
  printf("%d has an old disk of seat %d, with %d entries\n", a, seat_of(a), length);
  cut(a, length); m[a].term = last_term(a); m[a].voted = 0
}

inline roll_back(a, length) {
  faults++; accuse(seat_of(a)); restart(a); go_back(a, length)
}

inline clone(a, length) {
  faults++; accuse(a); doubled = true; cloned = a;
  m[CLONE].role = STANDBY; m[CLONE].directory = m[a].directory; copy_log(CLONE, a); go_back(CLONE, length)
}

inline replace(a) {
  chosen = m[a].last; clone(a, chosen); m[CLONE].term = m[a].term; m[CLONE].voted = m[a].voted;
  restart(a); go_back(a, 0); m[a].directory = 1
}

inline end_clone() {
  accuse(cloned); restart(CLONE); go_back(CLONE, 0); m[CLONE].role = OFF; cloned = NO_SEAT; acquit()
}

/* What holds in every state */

#define willing(b, a) (m[b].role != OFF && (b == a || seat_of(b) != seat_of(a) && would_vote(b, a)))
#define willing_clone(seat, a) (cloned == seat && willing(CLONE, a))

inline check() {
  winners = 0;
  for (at : 0 .. MACHINES - 1) {
    if
    :: m[at].role != OFF && eligible(at) && place(at) >= recorded ->
       begin_count();
       for (s : 0 .. SEATS - 1) {
         enough = (willing(s, at) && counts_in(config_of(at), s, 1) ||
                   willing_clone(s, at) && counts_in(config_of(at), s, 2));
         seated = (willing(s, at) && in_house(at, s, m[s].directory) ||
                   willing_clone(s, at) && in_house(at, s, m[CLONE].directory));
         count(at, s, (willing(s, at) || willing_clone(s, at)), enough, seated)
       }
       /* Whoever could win one more election has every commit. This sees a term further than the search goes. */
       assert(!is_quorum(at) || has_all(at));
       winners = winners + is_quorum(at)
    :: else
    fi;
    if
    :: LEASES && m[at].opened && m[at].term < history[acknowledged] ->
       /* No primary has a lease once a later one has committed. */
       weigh(at, 1, true); assert(!enough)
    :: else
    fi
  }
  /* With all of them back, one can win, unless the database went before it was ever copied. */
  assert(winners > 0 || FOUNDING && acknowledged == 1 && suspect == 0)
}

/* FOUNDING: entry 1 is a lone primary's database, and the other disks are empty. The list of members makes every
 * seat pending, so it takes a full house to found the group. With etcd and no list, THIRD is REMOVED: seat 1 was
 * the first to call, and seat 2 joins later. */
inline begin() {
  next = 0;
  for (s : 0 .. SEATS - 1) {
    chosen = (s == 2 -> THIRD : CONFIRMED);
    next = with_seat(next, s, (FOUNDING && chosen != REMOVED -> PENDING : chosen), !FOUNDING)
  }
#ifdef BUG_FOUNDS_ALONE
  next = with_seat(0, 0, PENDING, ENDED);
#endif
  for (at : 0 .. SEATS - 1) {
    m[at].role = STANDBY; m[at].config[0] = next; m[at].config[1] = next; m[at].log[1] = 1;
    go_back(at, (at == 0 || !FOUNDING)); m[0].heard[at].from = !FOUNDING
  }
  history[1] = 1; led = 2;
#if !FOUNDING
  m[0].role = PRIMARY; m[0].opened = 1; m[0].committed = 1
#endif
}

/* FOUNDS_AGAIN: with no list, seat 2 may call first this time. Only etcd's record of a claim forbids that. With a
 * list the same seats would be chosen, which is any image of entry 1. */
#ifdef LIMIT_ETCD_FORGETS_THE_FOUNDING
#define record_allows_founding true
#else
#define record_allows_founding (claimed == 1)
#endif

inline found_again(a) {
  roll_back(a, 1);
  next = with_seat(with_seat(0, 0, PENDING, ENDED), 2, PENDING, ENDED); m[a].config[0] = next; m[a].config[1] = next
}

#define me _pid

/* Logs only grow within a run, so a candidate that nobody would vote for now never wins. */
#ifdef BUG_ALONE_IS_STORED
#define has_hope(a) true
#else
#define has_hope(a) (willing(0, a) + willing(1, a) + (SEATS == 3 && willing(2, a)) + (a == CLONE) >= 2)
#endif

#define in_term(t) \
  :: d_step { may_stand(me, t) && has_hope(me) -> wait_out(me); stand(me, t, false) } \
  :: d_step { may_stand(me, t) && seat_of(me) != cloned && willing(CLONE, me) -> wait_out(me); stand(me, t, true) }

#define toward(b) \
  :: d_step { m[me].role == CANDIDATE && reaches(me, b) && polled(me, b) && would_vote(b, me) && \
              (m[b].term < m[me].term || may_vote_again(b, me)) -> vote(b, me) } \
  :: d_step { m[me].role == PRIMARY && reaches(me, b) -> replicate(me, b) } \
  :: d_step { may_append(me) && reaches(me, b) && !heeds(me, b) -> turn_to(me, b) }

#define of_seat(seat) \
  :: d_step { may_admit(me, seat) -> \
              change(me, seat, (PENDING + ripe(me, seat)), m[me].heard[seat].from) } \
  :: d_step { CHANGES && may_drop(me, seat, AWAY) -> \
              chosen = step_to(me, seat, AWAY); change(me, seat, chosen, run_in(config_of(me), seat)) } \
  :: d_step { REMOVES && may_drop(me, seat, REMOVED) -> \
              chosen = step_to(me, seat, REMOVED); change(me, seat, chosen, ENDED) }

#define may_fault(length) \
  (m[me].role != OFF && length <= m[me].last && (length > 0 || FOUNDING) && faults < FAULTS && may_suspect(seat_of(me)))
#define back_to(length) \
  :: d_step { ROLLBACKS && may_fault(length) -> roll_back(me, length) } \
  :: d_step { CLONES && cloned == NO_SEAT && may_fault(length) -> clone(me, length) }

active [MACHINES] proctype machine() {
end:
  do
  :: d_step { me == 0 && led == 0 -> begin() }
  :: d_step { me == 0 && led != 0 -> check() }
  :: d_step { may_append(me) && (m[me].committed == m[me].last || m[me].house_from > m[me].last) ->
              next = config_of(me); append(me) }
  toward(0) toward(1) toward(2) of_seat(0) of_seat(1)
#if SEATS == 3
  toward(3) of_seat(2)
#endif
  in_term(2) in_term(3) in_term(4)
  :: d_step { m[me].role == CANDIDATE -> m[me].forced = FORCE; tally(me) }
#if TAKEOVER
  :: d_step { may_go_alone(me, next_term(me)) && only_one_told(me) && may_pass_over(me) ->
              chosen = next_term(me); go_alone(me, chosen) }
#endif
  :: d_step { RECORD && m[me].role == PRIMARY && m[me].alone && may_record(me) -> recorded = place(me) }
  :: d_step { LEASES && m[me].role == PRIMARY -> switch_over(me) }
  :: d_step { RESTARTS && m[me].role != OFF -> restart(me) }
  back_to(0) back_to(1) back_to(2) back_to(3) back_to(4) back_to(5)
  :: d_step { FOUNDS_AGAIN && me == 0 && may_fault(1) && record_allows_founding -> found_again(me) }
  :: d_step { HEALS && me == CLONE && cloned != NO_SEAT && !is_replaced -> end_clone() }
  :: d_step { REPLACES && cloned == NO_SEAT && may_fault(1) -> replace(me) }
  od
}
