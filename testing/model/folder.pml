/* A running voter that makes its folder again, as disk::Custody orders it. Until the new checkpoint is in
   place, a start takes the new promise with the old log. Old files that are no longer whole are a bad disk. */

#if REMAKES > 0

#define IS_REMAKING(life) life.is_remaking

/* Custody::on_lost(), and Peer::poll() for a disk that is overdue. */
inline lose_files() {
  remakes++;
  stop_running(s, l);
  ME.is_remaking = true
}

/* The rename of the new checkpoint. */
inline finish_remake() {
  ME.is_remaking = false;
  ME.disk = ME.tail;
  if :: ME.joined -> seat[s].has_bad_disk = false :: else fi
}

/* disk::promise_for_old_files() */
inline fall_back_on_old_files() {
  if :: ME.is_remaking && ME.disk == 0 -> ME.founded = false :: else fi;
  ME.is_remaking = false
}

#else

#define IS_REMAKING(life) false
#define fall_back_on_old_files() skip

#endif

/* What its disk reports as synced, which may be in the new log. */
#define SYNCED_LOG(life) (IS_REMAKING(life) -> life.tail : life.disk)
#define MAY_CONFIRM(life) (!IS_REMAKING(life) || !RULE(new_log_confirms_nothing))
