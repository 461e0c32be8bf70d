tidecast_layer(sim USES replication snapshot disk link fault)

# `sim` runs every scenario with seed 1.
if(TIDECAST_TESTS AND NOT TIDECAST_SANITIZE)
  foreach(seed RANGE 2 5)
    add_test(NAME sim_seed_${seed} COMMAND sim_test --gtest_filter=Directed.*:NewReplica.*:Deposed.*:SecondTable.*:Health.*:Founding.*:UnopenedEpochs.*:ReplacedVoters.*:StarvedPrimary.ABurst*)
    set_tests_properties(sim_seed_${seed} PROPERTIES ENVIRONMENT SEED=${seed})
  endforeach()
  # With this seed, K1460 named a retired folder in a roster.
  add_test(NAME sim_k1460 COMMAND sim_test --gtest_filter=*UnheardReplacement*)
  set_tests_properties(sim_k1460 PROPERTIES ENVIRONMENT SEED=17)
  # Seeds 3 and 4 showed a cause of K39 that is fixed.
  add_test(NAME sim_k39_lossy COMMAND sim_test --gtest_filter=*SixThatKeepLosingFrames*)
  set_tests_properties(sim_k39_lossy PROPERTIES ENVIRONMENT SEED=3)
endif()

# Under a sanitizer `sim` takes many minutes on one core, and checks no marks, so it runs in parts.
if(TIDECAST_TESTS AND TIDECAST_SANITIZE)
  set(parts 8)
  set_tests_properties(sim PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=${parts};GTEST_SHARD_INDEX=0")
  math(EXPR last "${parts} - 1")
  foreach(part RANGE 1 ${last})
    add_test(NAME sim_part_${part} COMMAND sim_test)
    set_tests_properties(sim_part_${part} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=${parts};GTEST_SHARD_INDEX=${part}")
  endforeach()
endif()
