#pragma once

#include <string>
#include <vector>

namespace tidecast::deploy {

// A certificate and its ECDSA P-256 key, in PEM.
struct Certified {
  std::string certificate;
  std::string key;
};

// Each in PEM, in one form.
std::vector<std::string> certificates_in(const std::string& pem);

// Valid for ten years.
Certified make_authority();
// Whether certify() made it for a subject that starts so, under this authority or any from make_authority().
bool is_own(const std::string& certificate, const Certified& authority, const std::string& subject);
// Whether a client that connects by that IP address, or by that host name, would accept it.
bool is_for(const std::string& certificate, const std::string& ip, const std::string& name);
// Valid for a year. `names` are its subjectAltName as openssl writes it, like "IP:10.0.0.5,DNS:alpha".
Certified certify(const Certified& authority, const std::string& subject, const std::string& names);

}  // namespace tidecast::deploy
