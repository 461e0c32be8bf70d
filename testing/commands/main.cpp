// `tidecast` starts this program for the commands that test and measure it.
#include "cli/command.hpp"

int main(int argc, char** argv) { return tidecast::cli::run_command(argc, argv); }
