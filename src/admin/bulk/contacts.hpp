#pragma once

#include <functional>
#include <memory>

#include "base/types.hpp"
#include "client/cluster.hpp"

namespace tidecast::bulk {

// Reads the password anew at each call.
using Login = std::function<client::Access()>;

// The nodes that a command has learned of, and its login, which may change while it runs. Copies share the
// nodes.
class Contacts {
 public:
  Contacts(const std::vector<std::string>& servers, Login login)
      : login_(std::move(login)),
        access_(login_()),
        cluster_(std::make_unique<client::Cluster>(servers, access_)) {}
  Contacts(const Contacts& other)
      : login_(other.login_),
        access_(other.access_),
        cluster_(std::make_unique<client::Cluster>(*other.cluster_)) {}

  client::Cluster* operator->() { return cluster_.get(); }
  client::Cluster& operator*() { return *cluster_; }
  const client::Access& access() const { return access_; }

  // The INFO of each known voter that answers and takes the login.
  std::vector<client::Fields> ask_voters() {
    std::vector<client::Fields> voters;
    for (const std::string& server : cluster_->servers()) {
      try {
        client::Fields info = cluster_->connect(server).info();
        if (info.number("node") < kVoters) voters.push_back(std::move(info));
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the others will do.
      }
    }
    return voters;
  }

  // For after a refusal. True if the password has changed, and with it the Cluster.
  bool renew_login() try {
    const client::Access access = login_();
    if (access.password == access_.password) return false;
    cluster_ = std::make_unique<client::Cluster>(*cluster_, access);
    access_ = access;
    return true;
  } catch (const Error&) {
    return false;  // Its file may be half replaced.
  }

 private:
  Login login_;
  client::Access access_;
  std::unique_ptr<client::Cluster> cluster_;
};

}  // namespace tidecast::bulk
