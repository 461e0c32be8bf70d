// What the protocol and a voter's disk tell each other.
#pragma once

#include <vector>

#include "log/witness.hpp"

namespace tidecast::log {

// What a voter must remember of elections.
struct Promise {
  Epoch epoch;
  Incarnation voted_for;
  // False in a folder that started empty and has never joined. `tidecast init` sets it.
  bool founded = false;
  ClusterId cluster;             // Of the candidate that it last voted for, or the primary that it follows.
  bool is_member = false;        // That cluster has opened an epoch, so its id is final.
  SlotSecret secret;             // Of a member's table, so that the next start need not change it.
  std::vector<NodeId> replicas;  // The plain replicas that its cluster has ever had, in order.
  Tenures held{};    // This folder's, for each number, so that a wrong `node` setting replaces nobody.
  Tenures newest{};  // That it has heard of, for each voter.
  // Until it is a member: where the restore that it last voted for has its record, or zero.
  Position restore_at;
  std::optional<NodeId> voter;  // As which it was last saved, if that is known.
  ClusterId origin;             // Whose data `restore` or `recover` made this folder from, if that is known.
  // Each seat's last retirement is at least this old. Zero if that is not known.
  std::array<std::int64_t, kVoters> retired_ns_ago{};
  bool has_run_empty = false;
  bool operator==(const Promise&) const = default;
};

// A table's hash, after that write.
struct Hashed {
  Sequence sequence;
  std::uint64_t hash = 0;
};

// Where a node stood when it stopped cleanly. Its table, left in place, holds the state at `applied`.
struct Kept {
  ClusterId cluster;
  Point applied;
  Point end;      // Of its log.
  Hashed proven;  // The last that was known to be right.
  Witness witness;
};

// What a start found. The table holds the state at `applied`, and the ring holds the whole records
// from there to `end`, which are synced but not known to be committed.
struct Recovered {
  Promise promise;
  Point applied;
  Position end;
  // Kept::proven, if the table comes from the last run and not from the disk.
  std::optional<Hashed> kept_proof;
  Witness witness;

  // For a plain replica, with the witness from its file.
  static Recovered without_disk(const std::optional<Kept>& kept, Witness witness) {
    if (!kept) return {.promise = {.cluster = witness.cluster}, .witness = witness};
    // That file may have been behind, or out of use.
    if (!witness || (kept->witness.cluster == witness.cluster &&
                     kept->witness.is_beyond(witness.opening.epoch, witness.acknowledged)))
      witness = kept->witness;
    return {{.cluster = kept->cluster}, kept->applied, kept->applied.position, kept->proven, witness};
  }
};

struct DiskProgress {
  Position synced;  // Always a record boundary.
  // How many commands (save a promise, truncate, install, pause, resume) have finished, in order.
  std::uint64_t commands_done = 0;
  // A file has gone, so what is synced would not survive a crash. The log is still written meanwhile.
  bool is_lost = false;
  // Once a pause is done: the end of the new checkpoint that the log could resume from, or zero.
  Position resumable;
  bool is_checkpointing = false;
  // The log has no room to go on until a checkpoint is in place that is all but written, or until a fold.
  bool is_out_of_room = false;
  // A checkpoint or a snapshot has no room until the folder's log has been folded into its checkpoint.
  bool wants_fold = false;
  // Changes with each batch or command that is synced, even if it does not count until the promise is too.
  std::uint64_t steps = 0;
};

}  // namespace tidecast::log
