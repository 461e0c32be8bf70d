/* Preloaded, it leads every name that ends in .test to loopback, except $GONE, which leads nowhere. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>

int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints,
                struct addrinfo** found) {
  if (getenv("GONE") && strcmp(name, getenv("GONE")) == 0) return EAI_NONAME;
  __typeof__(getaddrinfo)* const next = dlsym(RTLD_NEXT, "getaddrinfo");
  return next(strstr(name, ".test") ? "127.0.0.1" : name, service, hints, found);
}
