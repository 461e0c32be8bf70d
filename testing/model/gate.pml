/* The format gate. It follows Primary::finish_upgrade() and log::Gate. README.md says what is abstracted. */

#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif

/* The rules that WITHOUT can remove. */
#define only_second_record_is_use 1
#define second_waits_for_syncs 2
#define second_waits_for_opening 3
#define earlier_release_refuses_record 4
#define earlier_release_refuses_folder 5
#define objection_has_format_of_request 6
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define RULE(name) (WITHOUT != name)

#define MAJORITY (VOTERS / 2 + 1)
#define EPOCHS (ELECTIONS + 1)
#define HAS(set, at) (((set) >> (at)) & 1)

/* A log is its last epoch, and how many format records it has. Of two logs, the greater wins an election. */
#define LOG(epoch, records) (3 * (epoch) + (records))
#define EPOCH(log) ((log) / 3)
#define RECORDS(log) ((log) % 3)

bool is_next[VOTERS] = true, joined[VOTERS] = true;
byte promised[VOTERS], memory[VOTERS], disk[VOTERS];

byte restarts, newest, leader[EPOCHS], inherited[EPOCHS], logged[EPOCHS];
bool leads[EPOCHS];
bool is_used;        /* Some node has sent or stored bytes of the next format. */

/* A plain replica of the next release, which hears every last call. It is there only with ROLLBACKS. */
byte witness;        /* The last log that it knows to be acknowledged. */
bool witness_uses_next;
byte rollbacks;

hidden byte each, count, is_fit, only_the_next_release_leads, witnessed_record_survives;

#define may_hold(voter, records) (is_next[voter] || (records) == 0)

inline note_use(voter) {
  is_used = is_used || (is_next[voter] && RECORDS(memory[voter]) >= (RULE(only_second_record_is_use) -> 2 : 1))
}

inline append(epoch) {
  logged[epoch]++;
  memory[leader[epoch]] = LOG(epoch, logged[epoch]);
  note_use(leader[epoch]);
  printf("voter %d logs record %d\n", leader[epoch], logged[epoch])
}

inline depose(voter) {
  for (each : 0 .. EPOCHS - 1) { leads[each] = leads[each] && leader[each] != voter }
  skip
}

/* Any report may be out of date, so the order does not depend on the other voters' releases. */
inline lead(epoch) {
  count = 0;
  for (each : 0 .. VOTERS - 1) {
    is_fit = (RULE(second_waits_for_syncs) -> disk[each] : memory[each]);
    count = count + (RECORDS(is_fit) >= logged[epoch] && (EPOCH(is_fit) == epoch || !RULE(second_waits_for_opening)))
  }
  if
  :: leads[epoch] && is_next[leader[epoch]] && logged[epoch] < 2 && count >= MAJORITY -> append(epoch)
  :: else
  fi
}

/* It takes the primary's log up to `log`, which is either of that epoch or all that precedes its opening. */
inline follow(voter, epoch, log) {
  if
  :: leads[epoch] && epoch >= promised[voter] && leader[epoch] != voter && EPOCH(memory[voter]) <= epoch &&
     (log == inherited[epoch] || (EPOCH(log) == epoch && RECORDS(log) >= RECORDS(inherited[epoch]))) &&
     RECORDS(log) <= logged[epoch] && log >= memory[voter] &&
     (may_hold(voter, RECORDS(log)) || !RULE(earlier_release_refuses_record)) ->
    depose(voter);
    promised[voter] = epoch;
    memory[voter] = log;
    joined[voter] = joined[voter] || log == LOG(epoch, logged[epoch]);
    note_use(voter);
    printf("voter %d takes %d records, up to epoch %d\n", voter, RECORDS(log), EPOCH(log))
  :: else
  fi
}

inline restart(voter, release) {
  if
  :: restarts < RESTARTS && (release || RECORDS(disk[voter]) == 0 || !RULE(earlier_release_refuses_folder)) ->
    restarts++;
    depose(voter);
    is_next[voter] = release;
    memory[voter] = disk[voter];
    joined[voter] = false;
    printf("voter %d restarts with release %d\n", voter, release)
  :: else
  fi
}

inline hear(log) {
  count = 0;
  for (each : 0 .. VOTERS - 1) { count = count + (disk[each] >= log && EPOCH(disk[each]) == EPOCH(log)) }
  witness = (count >= MAJORITY && log > witness -> log : witness);
  witness_uses_next = witness_uses_next || is_used
}

/* All voters go back to their first folders, each with either release. Only the witness can then show a loss. */
inline roll_back(releases) {
  if
  :: rollbacks < ROLLBACKS ->
    rollbacks++;
    is_used = false;
    for (each : 0 .. EPOCHS - 1) { leads[each] = false }
    for (each : 0 .. VOTERS - 1) {
      is_next[each] = HAS(releases, each);
      joined[each] = false;
      promised[each] = 0;
      memory[each] = 0;
      disk[each] = 0
    }
    printf("voter folders go back, with releases %d\n", releases)
  :: else
  fi
}

/* Voting::answer_last_call(), and whether the candidate can read that. */
#define hears_objection(voter) \
  (witness > memory[voter] && (is_next[voter] || !witness_uses_next || RULE(objection_has_format_of_request)))

inline elect(voter, electors) {
  count = 0;
  is_fit = newest < ELECTIONS && HAS(electors, voter);
  for (each : 0 .. VOTERS - 1) {
    count = count + HAS(electors, each);
    is_fit = is_fit && (!HAS(electors, each) ||
                        (memory[each] <= memory[voter] && (joined[each] || electors == (1 << VOTERS) - 1)))
  }
  if
  :: is_fit && count >= MAJORITY && !(count == VOTERS && hears_objection(voter)) ->
    printf("voter %d is elected by %d\n", voter, electors);
    only_the_next_release_leads = !is_used || (is_next[voter] && RECORDS(memory[voter]) > 0);
    assert(only_the_next_release_leads);
    witnessed_record_survives = memory[voter] >= witness;
    assert(witnessed_record_survives);
    for (each : 0 .. EPOCHS - 1) { leads[each] = leads[each] && !HAS(electors, leader[each]) }
    newest++;
    for (each : 0 .. VOTERS - 1) { promised[each] = (HAS(electors, each) -> newest : promised[each]) }
    leader[newest] = voter;
    leads[newest] = true;
    inherited[newest] = memory[voter];
    logged[newest] = RECORDS(memory[voter]);
    memory[voter] = LOG(newest, logged[newest]);
    joined[voter] = true
  :: else
  fi
}

inline forget_ended_reigns() {
  for (each : 0 .. EPOCHS - 1) {
    leader[each] = leader[each] * leads[each];
    inherited[each] = inherited[each] * leads[each];
    logged[each] = logged[each] * leads[each]
  }
  skip
}

active proctype cluster() {
  byte voter, one, other;
  leads[0] = true;
  do
  :: atomic {
      select (voter : 0 .. VOTERS - 1);
      if
      :: disk[voter] = memory[voter]
      :: select (one : 0 .. 1); skip; d_step { restart(voter, one) }
      :: voter == 0 -> select (one : 0 .. EPOCHS - 1); skip; d_step { lead(one) }
      :: select (one : 0 .. EPOCHS - 1); select (other : 0 .. LOG(EPOCHS, 0) - 1); skip; d_step { follow(voter, one, other) }
      :: select (one : 1 .. (1 << VOTERS) - 1); skip; d_step { elect(voter, one) }
#if ROLLBACKS
      :: voter == 0 -> select (one : 0 .. LOG(EPOCHS, 0) - 1); skip; d_step { hear(one) }
      :: voter == 0 -> select (one : 0 .. (1 << VOTERS) - 1); skip; d_step { roll_back(one) }
#endif
      fi;
      skip; d_step { forget_ended_reigns(); voter = 0; one = 0; other = 0 }
    }
  od
}
