// What several servers show of a cluster. A primary hears every node. Without one, any single server may be
// cut off, retired or started with a wrong folder, so no command judges by the first that answers.
#pragma once

#include "status/survey.hpp"

namespace tidecast::status {

using TakeSurvey = Survey (*)(const std::string& server, const client::Access& access);

struct Answers {
  std::vector<Survey> surveys;        // In the order of their servers.
  std::vector<std::string> troubles;  // Of those that gave none.
};

// Asks them all at once.
Answers survey_each(const std::vector<std::string>& servers, const client::Access& access, TakeSurvey take);

struct Servers {
  std::string chosen;  // It decides which cluster is meant, if it is a member of one.
  std::vector<std::string> all;
  client::Access access;
};

// The chosen server's survey if that shows a primary. Otherwise it is that of the server which does, or which
// hears the most voters with data, and the nodes that only the others hear are in its `apart`.
Survey view_cluster(const Servers& servers, TakeSurvey take = take_survey);

}  // namespace tidecast::status
