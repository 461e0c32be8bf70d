/* Which cluster a voter belongs to, as replication::Membership decides it. A cluster's id is the reign that
   drew it. Without IDENTITY there is one cluster, of which every voter is a member. */

#if IDENTITY

#define IS_EMPTY (!ME.founded && ME.tail == 0)

/* log::is_unused() and log::is_related() */
#define IS_UNUSED(log) (log == 0 || HAS(restores, log))
#define RESTORES_SAME(own, r) (HAS(restores, own) && HAS(restores, r) && record[own].parent == record[r].parent)
#define ARE_RELATED(own, other) \
  (((record[own].line & record[other].line) > 1 && ((record[own].line ^ record[other].line) & restores) == 0) || \
   RESTORES_SAME(own, other) || (!HAS(restores, other) && RESTORES_SAME(own, record[other].parent)))

/* Whether log::lineage() reaches the end of an unused log. */
#define ENDS_ITS_LINEAGE(log) (!HAS(restores, record[log].parent) || RULE(lineage_ends_at_last_restore))

/* log::is_unused_but_for_openings(), for a voter that has voted in a founding. */
#define RESUMES_FOUNDING(r) (ME.cluster != 0 && reign[r].cluster != 0 && IS_BLANK(reign[r].end))
#define IS_PLAIN_OPENING(r) (reign[record[r].by].opening == (r))
#define IS_BLANK(log) \
  (IS_UNUSED(log) || (IS_PLAIN_OPENING(log) && (IS_UNUSED(record[log].parent) || \
   (IS_PLAIN_OPENING(record[log].parent) && IS_UNUSED(record[record[log].parent].parent)))))

/* Membership::admits() and may_vote_for() */
#define IS_OURS(r) ((ME.cluster != 0 && ME.cluster == reign[r].cluster) || !RULE(only_own_cluster))
#define ADMITS_CANDIDATE(r) \
  (IS_OURS(r) || \
   (!ME.is_member && \
    (IS_EMPTY -> ME.cluster == 0 || !reign[r].of_member : \
     (ME.tail == 0 -> \
      (!reign[r].of_member && ((IS_UNUSED(reign[r].end) && ENDS_ITS_LINEAGE(reign[r].end)) || \
                               RESUMES_FOUNDING(r))) || !RULE(init_only_founds) : \
      !reign[r].of_member && (ARE_RELATED(ME.tail, reign[r].end) || !RULE(founder_is_related))))))
#define IS_MEMBERS(r) (reign[r].of_member || IS_OPEN(r))
#define ADMITS_PRIMARY(r) \
  (reign[r].cluster != 0 && (IS_OURS(r) || (IS_EMPTY && ME.cluster == 0 && IS_MEMBERS(r))))

/* Membership::on_granted() and adopts() */
inline take_cluster() {
  ME.is_member = ME.is_member || reign[c].of_member || (ME.cluster == 0 && IS_OPEN(c));
  ME.cluster = reign[c].cluster
}

/* Membership::on_standing() */
inline propose_cluster() {
  if :: ME.cluster == 0 -> ME.cluster = c :: else fi;
  reign[c].cluster = ME.cluster;
  reign[c].of_member = ME.is_member
}

inline become_member() { ME.is_member = true }

/* An old disk names the cluster that wrote it. The weaker case is that it had yet to become a member. */
inline take_cluster_of_disk() {
  ME.cluster = reign[record[ME.disk].by].cluster;
  ME.is_member = false
}

/* An opening record that no primary wrote, in a higher epoch than any so far, after the log in `choice`. */
inline append_restore() {
  reigns++;
  c = reigns;
  highest_epoch++;
  reign[c].epoch = highest_epoch;
  ME.tail = choice;
  append(0);
  restores = restores | (choice != 0) << records;
  EACH_LIFE(set_named(EACH, 0))
}

/* After the empty log it is another cluster's folder, with an id or without, and otherwise a restored one. */
inline make_wrong_disk(has_id) {
  stop_running(s, l);
  append_restore();
  choice = records;
  restart_with_bad_disk();
  ME.cluster = has_id * c;
  ME.is_member = has_id
}

#else

#define ADMITS_CANDIDATE(r) true
#define ADMITS_PRIMARY(r) true
#define take_cluster() skip
#define propose_cluster() skip
#define become_member() skip
#define take_cluster_of_disk() skip

#endif
