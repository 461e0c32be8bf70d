find_package(CLI11 REQUIRED)
tidecast_layer(cli USES base client LIBS CLI11::CLI11)
