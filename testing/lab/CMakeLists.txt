find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
tidecast_layer(lab USES base frame link table fault LIBS nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)

# It is loaded before any sanitizer's runtime, so it cannot use one.
add_library(lab-machine MODULE preload/machine.cpp)
set_target_properties(lab-machine PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_compile_options(lab-machine PRIVATE -fno-sanitize=all)
target_link_options(lab-machine PRIVATE -fno-sanitize=all)
add_dependencies(tidecast_lab lab-machine)
