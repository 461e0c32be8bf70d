/* The bounds, and the state of five voters. README.md says what is abstracted, and why that is sound. */

#ifndef CAMPAIGNS
#define CAMPAIGNS 0 /* Elections stood in, won or not: 4 at most. */
#endif
#ifndef WRITES
#define WRITES 0
#endif
#ifndef SEATINGS
#define SEATINGS 0 /* Joining records. */
#endif
#ifndef RESTARTS
#define RESTARTS 0 /* Of one voter, with its disk intact. */
#endif
#ifndef BAD_DISKS
#define BAD_DISKS 0 /* Restarts with an old or empty disk. */
#endif
#ifndef POWER_CUTS
#define POWER_CUTS 0
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0 /* Restarts of all five with one old log. Only beside a KEPT_WITNESS. */
#endif
#ifndef TWINS
#define TWINS 0 /* Second processes with a voter's number, and an old or empty disk of their own. */
#endif
#ifndef REMAKES
#define REMAKES 0 /* Folders that a running voter makes again. */
#endif
#ifndef WRONG_DISKS
#define WRONG_DISKS 0 /* Restarts with a restored folder, or another cluster's. */
#endif
#ifndef INITS
#define INITS 0 /* Restarts with a folder fresh from `tidecast init`. */
#endif
#ifndef RESTORES
#define RESTORES 0 /* Restores and recoveries, and as many starts of a new cluster from one. */
#endif
#ifndef RETIREMENTS
#define RETIREMENTS 0 /* Orders to elect without one voter: 3 at most. */
#endif
#ifndef OVERTAKINGS
#define OVERTAKINGS 0 /* Times that another cluster runs before a restored one has opened. */
#endif

#if WRONG_DISKS > 0 || INITS > 0 || RESTORES > 0 || defined(NEW_CLUSTER) || defined(UPGRADE)
#define IDENTITY 1
#else
#define IDENTITY 0
#endif

#define SEATS 5
#if TWINS > 0
#define LIVES 2
#else
#define LIVES 1
#endif
#define REIGNS (1 + CAMPAIGNS + WRONG_DISKS + RESTORES)
#define RECORDS (1 + REIGNS + WRITES + SEATINGS)
#define MOST_UNACKNOWLEDGED 1
#if REIGNS > 5 || RECORDS > 12 || RETIREMENTS > 3
#error "the bounds do not fit the fields below"
#endif

/* All logs together form a tree, so a log is named by its last record. Record 0 is the empty log. A record's
   id is above its parent's. */
typedef Record {
  unsigned line : 12; /* The set of records in the log that ends here. */
  unsigned parent : 4;
  unsigned depth : 4;  /* How many there are. */
  unsigned by : 3;     /* The reign that wrote it. */
  unsigned number : 5; /* Its last sequence number. */
  bit is_write;
  bit spans;
};

/* A campaign, and if it is won, a primary's time in office. Reign 0 stands for none. */
typedef Reign {
  unsigned epoch : 3;
  unsigned opening : 4; /* 0 until it is won. */
  unsigned end : 4;     /* Its log. */
  unsigned committed : 4;
  unsigned acknowledged : 4;
  bit all_five;
  bit is_running; /* Its life still stands or leads. Its frames may arrive for ever. */
  unsigned cluster : 3;
  bit of_member; /* Its life was a member when it stood. */
#if RETIREMENTS > 0
  unsigned vacancies : 2; /* The seats that it was elected without. */
#endif
#ifdef REPLACEMENT
  bit follows_replacement; /* Three of the other voters knew of it by then. */
#endif
};

typedef Life {
  unsigned named : 12; /* The records whose roster names this life. */
  unsigned tail : 4;   /* Its log in memory, */
  unsigned disk : 4;   /* and on disk. */
  unsigned epoch : 3;
  unsigned voted : 3; /* The campaign that it last voted in. On disk. */
  unsigned runs : 3;  /* Its own running reign. */
  bit joined;
  bit founded; /* On disk. */
  bit exists;
#if REMAKES > 0
  bit is_remaking;
#endif
#if RETIREMENTS > 0
  unsigned orders : 3; /* The set of those that it has been given. */
#endif
#ifdef REPLACEMENT
  bit knows_replacement; /* On disk. */
  bit is_replaced;
#endif
#if RESTORES > 0
  unsigned restore_depth : 4; /* Of the restore that it last voted for. On disk. */
#endif
#if IDENTITY
  unsigned cluster : 3; /* On disk, */
  bit is_member;        /* and so is this. */
#endif
};

/* What a candidate has counted of a seat. */
#define GRANTED 1
#define AS_JOINED 2
#define AS_FOUNDED 4
#define BY_LIFE(l) (8 << (l)) /* Cleared when that life ends. */
#define AGAIN 32             /* By the same life, in a round that began after all five had granted. */

/* Nothing else refers to a seat by its index, so sorting the seats removes their symmetry. What a candidate
   or primary knows of a seat is kept here for that reason. It outlives the life that said it. */
typedef Seat {
  Life life[LIVES];
  byte ballot[REIGNS];
  byte received[REIGNS];
  byte synced[REIGNS];
  bit has_bad_disk; /* Until it joins. No voter can see this. */
#if RETIREMENTS > 0
  unsigned orders : 3;  /* The set of those that name this seat. */
  unsigned vacant : 12; /* The records whose roster leaves it vacant. */
  byte ballots_orders[REIGNS];
#endif
};

Seat seat[SEATS];
Record record[RECORDS];
Reign reign[REIGNS + 1];
byte records, reigns; /* The newest of each. */
byte highest_epoch;
byte writes, seatings, restarts, bad_disks, power_cuts, twins;
byte campaigns, wrong_disks, inits;
#if REMAKES > 0
byte remakes;
#endif
#if RETIREMENTS > 0
byte retirements;
#endif
#if RESTORES > 0
byte restores_made, restores_started, overtakings;
byte given_out; /* The highest number of a write of the clusters that were given up. */
#endif
short restores;      /* The set of records that a restore wrote. */
bit three_were_lost; /* At once, ever. */

/* The step being taken: its seat, life, reign, and a record or epoch. Zero between steps. */
byte s, l, c, choice;
byte primary_applied; /* With HISTORY, a second record. */

hidden byte i, j, k, m, count, joined_count, founded_count;
hidden byte name[SEATS]; /* Follows each seat through the sorting, so that a trail can be read. */

#define ME seat[s].life[l]
#define BALLOT(seat_index, reign_index) seat[seat_index].ballot[(reign_index) - 1]
#define RECEIVED(seat_index, reign_index) seat[seat_index].received[(reign_index) - 1]
#define SYNCED(seat_index, reign_index) seat[seat_index].synced[(reign_index) - 1]

#define HAS(set, r) (((set) >> (r)) & 1)
#define HOLDS(log, r) HAS(record[log].line, r)
#define EPOCH_OF(r) reign[record[r].by].epoch
#define IS_OPEN(r) (reign[r].opening != 0 && reign[r].acknowledged >= reign[r].opening)
#define IS_FOUNDING(r) (reign[r].all_five && !IS_OPEN(r))
#define RUNS(seat_index, r) \
  (seat[seat_index].life[0].runs == (r) || seat[seat_index].life[LIVES - 1].runs == (r))
#define HAS_TWIN(seat_index) (LIVES == 2 && seat[seat_index].life[LIVES - 1].exists)
#define IS_SPOILED(seat_index) (seat[seat_index].has_bad_disk || HAS_TWIN(seat_index))
#define SPOILED_SEATS (IS_SPOILED(0) + IS_SPOILED(1) + IS_SPOILED(2) + IS_SPOILED(3) + IS_SPOILED(4))
#define EACH_LIFE(body) for (i : 0 .. SEATS - 1) { for (j : 0 .. LIVES - 1) { body } }
#define EACH seat[i].life[j]

#define check(invariant, holds) invariant = (holds); assert(invariant)

inline sort_seats() {
  c_code {
    for (int sorted = 1; sorted < (int)(sizeof now.seat / sizeof now.seat[0]); sorted++) {
      for (int at = sorted; at > 0 && memcmp(&now.seat[at - 1], &now.seat[at], sizeof now.seat[0]) > 0; at--) {
        struct Seat moved;
        const uchar moved_name = name[at];
        memcpy(&moved, &now.seat[at], sizeof moved);
        memcpy(&now.seat[at], &now.seat[at - 1], sizeof moved);
        memcpy(&now.seat[at - 1], &moved, sizeof moved);
        name[at] = name[at - 1];
        name[at - 1] = moved_name;
      }
    }
  }
}
