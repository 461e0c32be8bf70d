find_package(simdjson REQUIRED)
tidecast_layer(layouts USES base LIBS simdjson::simdjson)
