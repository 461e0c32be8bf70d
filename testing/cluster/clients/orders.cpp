// usage: orders SERVER TABLE NAME SLICE. Passes each amount on its input to the tutorial's gateway of
// account 7.
#include <iostream>

#include "../../../clients/examples/gateway.hpp"

int main(int argc, char** argv) try {
  if (argc != 5) return 2;
  example::Gateway gateway(argv[1], argv[2], "7", argv[3], std::stoll(argv[4]), std::chrono::seconds(1));
  for (std::int64_t amount = 0; std::cin >> amount;)
    std::cout << (gateway.approve(amount) ? "APPROVE" : "BLOCK") << '\n' << std::flush;
} catch (const std::exception& error) {
  std::cout << "ENDED " << error.what() << '\n';
}
