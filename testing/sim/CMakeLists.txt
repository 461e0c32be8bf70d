set(parts 8)
tidecast_layer(sim USES replication snapshot disk link fault TEST_PARTS ${parts})
# It has one thread, so its tests do not run under this sanitizer.
if(TIDECAST_TESTS AND TIDECAST_SANITIZE STREQUAL thread)
  set_target_properties(sim_test PROPERTIES EXCLUDE_FROM_ALL TRUE)
endif()

# The parts run every scenario with seed 1.
if(TIDECAST_TESTS AND NOT TIDECAST_SANITIZE)
  # Each lists the coverage marks that it has missed. No mark may be in every list.
  foreach(part RANGE 1 ${parts})
    list(APPEND lists missed-marks-${part})
    set_property(TEST sim_part_${part} APPEND PROPERTY ENVIRONMENT MISSED_MARKS=missed-marks-${part})
    set_property(TEST sim_part_${part} PROPERTY FIXTURES_SETUP missed_marks)
  endforeach()
  add_test(NAME sim_marks
    COMMAND sh -c "sort -o missed-marks \"$@\" && rm \"$@\" && ! uniq -c missed-marks | grep \"^ *$# \"" sh ${lists})
  set_property(TEST sim_marks PROPERTY FIXTURES_REQUIRED missed_marks)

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
