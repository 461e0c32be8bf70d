/* Options without their size, for the tests' programs. */
#pragma once

#include <tidecast/tidecast.h>

#define OPEN_CLIENT(...) \
  tidecast_client_open(&(tidecast_client_options){.size = sizeof(tidecast_client_options), __VA_ARGS__})
#define FEED(...) (&(tidecast_feed_options){.size = sizeof(tidecast_feed_options), __VA_ARGS__})
