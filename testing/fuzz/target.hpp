// Each target gives an input to a parser, adding the checksums and tags that a fuzzer could not guess.
#pragma once

#include "base/bytes.hpp"

namespace tidecast::fuzz {

using Seeds = std::vector<Buffer>;

struct Target {
  std::string_view name;
  // Whether the parser accepted the input. Any exception is a fault.
  bool (*run)(Bytes input);
  // Inputs that it accepts.
  Seeds (*seeds)();
};

extern const Target kEnvelope, kFollower, kPrimary, kResp, kBinary, kSession, kReplies, kCatchUp, kSegment,
    kLabels, kChanges, kSnapshot, kImport, kPacked, kExcerpt, kMirror, kGroups;
inline const std::vector<const Target*> kTargets{
    &kEnvelope, &kFollower, &kPrimary,  &kResp,   &kBinary, &kSession, &kReplies, &kCatchUp, &kSegment,
    &kLabels,   &kChanges,  &kSnapshot, &kImport, &kPacked, &kExcerpt, &kMirror,  &kGroups};

}  // namespace tidecast::fuzz
