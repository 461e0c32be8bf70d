/* The bounds of a search, and its state. README.md explains both. */

#ifndef SITES
#define SITES 2
#endif
#ifndef WRITES
#define WRITES 0
#endif
#ifndef POWER_CUTS
#define POWER_CUTS 0
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif
#ifndef STRICT
#define STRICT 0
#endif
#ifndef COMMANDS
#define COMMANDS 0
#endif

/* A power cut or a command adds a record, and may need a release. One more is the first record, and one a yield. */
#define RECORDS (WRITES + 2 * POWER_CUTS + 2 * COMMANDS + 2)
#define UNACKNOWLEDGED 2              /* How far a log may run past its acknowledged end. */
#define SKIP (UNACKNOWLEDGED + 1)     /* The numbers that a start after a power cut takes. */
#define JUMP (RECORDS + SKIP * POWER_CUTS) /* More numbers than a site can use without a promotion. */

/* What a site record says of the live site's partner. */
#define ALONE 0
#define PAIRED 1
#define HELD 2    /* Paired, and closed until the partner is heard. */
#define YIELDED 3 /* Closed for good. */

/* A record of the log, with the site record that is in force after it. */
typedef Record {
  short number; /* Its last number. Any others that it takes are discarded. */
  byte write;   /* Which write it is, from 1. A site record has 0. */
  byte request; /* The client's number for that write. */
  byte moves;
  byte live;
  byte partner;
  byte bond;
  byte strict;
  byte drops;   /* How many partners `site alone` has dropped since the last promotion. */
  byte starts;  /* How many starts after a power cut have skipped numbers. */
  byte pairing; /* For the invariants: which `site pair` named this partner. */
  byte writes   /* For the invariants: a bit for each write up to here. */
};

/* An answer to SITE, on its way. */
typedef Answer {
  byte sent;
  byte from;
  byte moves;
  short acknowledged;
  byte starts;
  byte is_copy; /* It names the asker as live. */
  byte timely /* The question left less than a lease ago. */
};

typedef Site {
  Record log[RECORDS];
  byte tail;
  byte acknowledged;
  byte off;
  /* The rest is its primary's memory. */
  Answer answer;
  byte caught_up; /* The partner is known to have acknowledged the whole log. */
  byte assured;   /* The STANDING() that the live site last told it of. */
  byte leased;    /* A bit for the site whose lease it has. */
  byte answered   /* It may have given a lease that still runs. */
};

Site site[SITES];

/* The client: its present request, and the number of its last acknowledged write. */
byte request = 1;
short last_acknowledged;

/* What has happened so far, for the bounds and the invariants. */
byte writes, power_cuts, rollbacks, commands, promotions, pairings;
short number_of[WRITES + 1];
byte acknowledged_writes, confirmed_writes, discarded_writes;
byte overridden; /* A bit for each pairing that `site alone` or `site promote` has ended. */
byte stated;     /* A bit for each whose partner ran on, and was said never to be promoted. */
byte split;      /* Operators ended one pairing at both of its sites. */
byte misstated;  /* An operator's word was false. */

hidden byte i, j, k, found;

#define TAIL(s) site[s].log[site[s].tail]
#define ACKNOWLEDGED(s) site[s].log[site[s].acknowledged]
#define BIT(n) (1 << (n))
#define HAS_ROOM(s) (site[s].tail - site[s].acknowledged < UNACKNOWLEDGED)
