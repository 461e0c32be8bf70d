#pragma once

#include <string>

namespace tidecast::deploy {

// A certificate and its ECDSA P-256 key, in PEM.
struct Certified {
  std::string certificate;
  std::string key;
};

// Valid for ten years.
Certified make_authority();
// Whether it is a certificate, and its common name does not start with `subject`.
bool is_for_another_subject(const std::string& certificate, const std::string& subject);
// Valid for a year. `names` are its subjectAltName as openssl writes it, like "IP:10.0.0.5,DNS:alpha".
Certified certify(const Certified& authority, const std::string& subject, const std::string& names);

}  // namespace tidecast::deploy
