// What an operator should conclude from a survey.
#pragma once

#include "status/survey.hpp"

namespace tidecast::status {

// The node that most of the primary's repairs were for, if there is one.
const NodeStatus* repair_culprit(const Survey& survey);

// Whole sentences, the gravest first.
std::vector<std::string> warnings(const Survey& survey);

bool are_writes_stalled(const Survey& survey);
// Whether three voters are heard that have the cluster's data, and so every acknowledged write among them.
bool has_majority_with_data(const Survey& survey);
// Whether a voter is heard and joined, is not busy catching up, and confirms writes in good time.
bool is_sound_voter(const NodeStatus& node);
// Why a partial survey shows only one node.
std::string unreachable_primary(const Survey& survey);

}  // namespace tidecast::status
