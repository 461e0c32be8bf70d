tidecast_layer(sim USES replication snapshot disk link fault)

# `sim` runs every scenario with seed 1.
if(TIDECAST_TESTS AND NOT TIDECAST_SANITIZE)
  foreach(seed RANGE 2 5)
    add_test(NAME sim_seed_${seed} COMMAND sim_test --gtest_filter=Directed.*:Deposed.*:Health.*:Founding.*)
    set_tests_properties(sim_seed_${seed} PROPERTIES ENVIRONMENT SEED=${seed})
  endforeach()
endif()
